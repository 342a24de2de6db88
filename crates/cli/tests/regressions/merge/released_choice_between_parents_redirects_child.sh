#!/usr/bin/env bash
# Release 0.2.0 resolved two different inserts of one key cell by cell. A child or an update of the losing insert, committed
# before or after the upgrade, conflicts instead of passing to the winner. Those of the winning insert are delivered.
released_binary=$(realpath -m "$(dirname "${ANABRANCH_RELEASED_BINARY:-absent}")/../96a49a3/anabranch")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires 96a49a3 beside ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
schema="CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, state TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues)"
for side in ours theirs; do
  create_database "$schema" "INSERT INTO issues (id) VALUES (1)" {a,b,before,after,editor}"_$side"
  push_sql "a_$side" "INSERT INTO issues VALUES (9, 'first', 'open')"
  sync_clones {before,after,editor}"_$side"
  commit_sql "before_$side" "INSERT INTO comments VALUES (1, 9)"
  commit_sql "b_$side" "INSERT INTO issues VALUES (9, 'second', 'open')"
  run_command "b_$side" sync --on-conflict "$side"
done
stop_nodes TERM 1
binary=$current_binary
start_cluster
outcomes=
for side in ours theirs; do
  commit_sql "after_$side" "INSERT INTO comments VALUES (2, 9)"
  commit_sql "editor_$side" "UPDATE issues SET state = 'closed' WHERE id = 9"
  for clone in {before,after,editor}"_$side"; do outcomes+="$(get_outcome "$clone" sync) "; done
done
assert_one_of "$outcomes" "conflict conflict conflict ok ok ok "
assert_one_of "$(get_outcome before_ours sync --on-conflict theirs): $(query_rows before_ours "SELECT title FROM issues WHERE id = 9")" "ok: second"
assert_one_of "$(get_outcome after_ours sync --on-conflict ours): $(query_remote "SELECT title FROM comments JOIN issues ON issue = issues.id" "$cluster_url/a_ours")" "ok: first"
