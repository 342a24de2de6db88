#!/usr/bin/env bash
# Two clones that each add one label and remove it again merge, because both leave no row.
# CONTROL=1 adds and removes it in one clone only.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE labels (issue_id TEXT, label TEXT, PRIMARY KEY (issue_id, label))" "" a b
for clone in a $([ -n "${CONTROL:-}" ] || echo b); do
  commit_sql "$clone" "INSERT INTO labels VALUES ('a-1', 'blocked')"
  commit_sql "$clone" "DELETE FROM labels"
done
sync_clones a
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT count(*) FROM labels")" "ok: 0"
