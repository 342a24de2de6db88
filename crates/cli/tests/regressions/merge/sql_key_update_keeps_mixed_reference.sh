#!/usr/bin/env bash
# Each side has updated another column of a composite reference. Statements of `resolve --sql` that move the child or cascade to it
# do not give it the parent that the two columns name together, which nobody meant.
# CONTROL=1 leaves out the key updates.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE milestones (project TEXT, number INTEGER, PRIMARY KEY (project, number));
  CREATE TABLE issues (id INTEGER PRIMARY KEY, project TEXT, milestone INTEGER, title TEXT,
    FOREIGN KEY (project, milestone) REFERENCES milestones ON UPDATE CASCADE)" \
  "INSERT INTO milestones VALUES ('web', 1), ('web', 2), ('app', 1), ('app', 2); INSERT INTO issues VALUES (1, 'web', 1, 'old')" a b
push_sql a "UPDATE issues SET milestone = 2, title = 'theirs'"
commit_sql b "UPDATE issues SET project = 'app', title = 'ours'"
require_stop b "cell issues 1"
if [ -z "${CONTROL:-}" ]; then
  for sql in "UPDATE issues SET id = 5" "UPDATE milestones SET number = 9 WHERE project = 'app' AND number = 2"; do
    try_command b resolve --sql "UPDATE issues SET title = 'both'; $sql"
    assert_one_of "$(query_rows b "SELECT * FROM issues")" 1,app,1,ours
  done
fi
run_command b resolve --sql "UPDATE issues SET id = 5, title = 'both', project = 'app', milestone = 1"
sync_clones b
assert_one_of "$(query_remote "SELECT * FROM issues")" 5,app,1,both
