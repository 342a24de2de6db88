#!/usr/bin/env bash
# A lazy clone with unpushed work has missed two migrations and a commit between them, and lacks the input of a local statement. It is refused until it has
# the branch that the hint names, and then keeps its local rows and its unpushed commit. That holds for a clone that has missed a further commit, and for one whose root has expired.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 1; set_node_limit root_retention_seconds 1; start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY, v TEXT)" \
  "$(render_series 5000) INSERT INTO t SELECT i, printf('%050d', i) FROM series" a
push_sql a "UPDATE t SET v = 'old' WHERE id % 100 = 0"
# With an unrestricted token, the chunks stay readable until the node's next garbage collection.
admin_token=$ANABRANCH_TOKEN ANABRANCH_TOKEN=$("$binary" -C a token create --role write --database a --json | jq -r .token)
export ANABRANCH_DAEMON=off
run_command . clone "$cluster_url/a" stale --lazy --ephemeral
run_command stale sql "SELECT count(v) FROM t"
push_sql a "UPDATE t SET v = 'new' WHERE id = 2500"
run_command . clone "$cluster_url/a" expired --lazy --ephemeral
for clone in stale expired; do
  commit_sql $clone "UPDATE t SET v = 'mine' WHERE id = 1; INSERT INTO notes VALUES (1, 'note')"
done
ANABRANCH_TOKEN=$admin_token publish_migration a "ALTER TABLE t ADD x TEXT"; push_sql a "UPDATE t SET v = 'z' WHERE id = 7"
ANABRANCH_TOKEN=$admin_token publish_migration a "INSERT INTO notes SELECT id, v FROM t WHERE id = 2500; DELETE FROM t WHERE id % 100 = 99"
ANABRANCH_TOKEN=$admin_token run_command a remote retire-version 1 --force
ANABRANCH_TOKEN=$admin_token run_command a remote retire-version 2 --force
sleep 6
results=
for clone in stale expired; do
  results+="[$(get_outcome $clone sync --migrate) $(get_outcome $clone sync --migrate): $(query_rows $clone "SELECT * FROM notes")"
  "$binary" -C $clone sync --migrate 2>&1 | grep -qF '`anabranch branch local-tables-of-version-1`' || results+=" without the hint"
  run_command $clone branch local-tables-of-version-1
  results+=", $(get_outcome $clone sync --migrate) $(get_outcome $clone sync --migrate): $(query_rows $clone "SELECT * FROM notes")"
  results+=", $("$binary" -C $clone show retired-version-1 | grep -c mine)"
  run_command $clone switch local-tables-of-version-1
  results+=", $(query_rows $clone "SELECT * FROM notes")]"
done
refusal="schema_version schema_version: 1,note"
assert_one_of "$results" "[$refusal, schema_version ok: 1,note;2500,old, 1, 1,note][$refusal, schema_version ok: 1,note;2500,new, 1, 1,note]"
