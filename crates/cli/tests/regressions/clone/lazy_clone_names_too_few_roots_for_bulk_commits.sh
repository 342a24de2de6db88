#!/usr/bin/env bash
# A lazy clone pushes 20 bulk commits, each of which it has made after a pull. No root has expired.
# Promise: an expired root never keeps a lazy clone from delivering its work, and its cache may be deleted.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT, w TEXT)" "$(render_series 12000) INSERT INTO t SELECT i, hex(randomblob(10)), NULL FROM series" a
export ANABRANCH_DAEMON=off ANABRANCH_TOKEN=$("$binary" -C a token create --role write --database a --json | jq -r .token)
run_command . clone "$cluster_url/a" b --lazy
for index in $(seq $([ -n "${CONTROL:-}" ] && echo 9 || echo 1) 20); do
  push_sql a "UPDATE t SET w = '$index' WHERE id % 200 = 0"
  run_command b pull
  commit_sql b "UPDATE t SET v = 'mine $index' WHERE id <= 10100"
done
rm -rf b/.anabranch/cache
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT count(*) FROM t WHERE v = 'mine 20'")" "ok: 10100"
