#!/usr/bin/env bash
# A revert of one column of a composite foreign key does not leave a reference to a parent that no author meant.
# CONTROL=1 makes the second update change both columns.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE milestones (project TEXT, number INTEGER, PRIMARY KEY (project, number));
  CREATE TABLE issues (id INTEGER PRIMARY KEY, project TEXT, milestone INTEGER, FOREIGN KEY (project, milestone) REFERENCES milestones)" \
  "INSERT INTO milestones VALUES ('web', 1), ('web', 2), ('app', 1), ('app', 2), ('api', 2); INSERT INTO issues VALUES (1, 'web', 1)" a b
push_sql a "UPDATE issues SET project = 'app', milestone = 1"
commit_id=$(get_head_id a)
sync_clones b
[ -n "${CONTROL:-}" ] && project=api || project=app
push_sql b "UPDATE issues SET project = '$project', milestone = 2"
run_command a revert "$commit_id"
assert_one_of "$(get_outcome a sync): $(query_remote "SELECT project, milestone FROM issues")" "conflict: $project,2" "ok: $project,2"
