#!/usr/bin/env bash
# A lazy clone reads its twentieth branch, whose root the remote retains.
# Promise: `root_expired` means that the root was unused for an hour or is retired, and `sync` cures it.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" "$(render_series 5000) INSERT INTO t SELECT i, hex(randomblob(30)) FROM series" a
export ANABRANCH_DAEMON=off ANABRANCH_TOKEN=$("$binary" -C a token create --role write --database a --json | jq -r .token)
run_command . clone "$cluster_url/a" b --lazy
for index in $(seq $([ -n "${CONTROL:-}" ] && echo 25 || echo 10) 30); do
  push_sql a "UPDATE t SET v = '$index' WHERE id % 40 = 0"
  run_command b sync
  run_command b branch "branch-$index"
done
rm -rf b/.anabranch/cache
assert_one_of "$("$binary" --json -C b sql "SELECT v FROM t WHERE id = 4000" --as-of branch-29 | jq -r '.error.code // .rows[0].v')" 29
