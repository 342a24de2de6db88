#!/usr/bin/env bash
# The copy of a lazy clone whose token has --database delivers its commit. The original had run a scan before that commit.
# Promise: a copied or restored clone keeps its work, and `sync` ends `root_expired`.
# The first command of a copy registers it, which reads the start of the log. That needs about 8 earlier commits to miss the cache.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v INTEGER, n INTEGER, p TEXT); CREATE INDEX t_by_v ON t (v)" \
  "$(render_series 20000) INSERT INTO t SELECT i, i, 0, printf('%0100d', i) FROM series" a
for id in {1..20}; do push_sql a "UPDATE t SET p = 'x' WHERE id = $id"; done
[ -n "${CONTROL:-}" ] || ANABRANCH_TOKEN=$("$binary" -C a token create --role write --database a --json | jq -r .token)
run_command . clone "$cluster_url/a" b --lazy
run_command b sql "SELECT sum(v) FROM t"
commit_sql b "UPDATE t SET n = 1 WHERE id = 1005"
cp -a b copy
assert_one_of "$(get_outcome copy sync): $(query_remote "SELECT sum(n) FROM t")" "ok: 1"
