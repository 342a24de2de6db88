#!/usr/bin/env bash
# A choice that discards one column of an updated composite foreign key does not keep the other, which would lead to a third parent.
# CONTROL=1 inserts another slug, so that nothing conflicts.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE milestones (project TEXT, number INTEGER, PRIMARY KEY (project, number));
  CREATE TABLE issues (id INTEGER PRIMARY KEY, project TEXT, milestone INTEGER, slug TEXT, UNIQUE (project, slug),
    FOREIGN KEY (project, milestone) REFERENCES milestones)" \
  "INSERT INTO milestones VALUES ('web', 1), ('web', 2), ('app', 1), ('app', 2); INSERT INTO issues VALUES (1, 'web', 1, 'login')" a b
push_sql a "INSERT INTO issues VALUES (2, 'app', 1, 'login${CONTROL:-}')"
commit_sql b "UPDATE issues SET project = 'app', milestone = 2"
run_command b sync --on-conflict theirs
assert_one_of "$(query_remote "SELECT project, milestone FROM issues WHERE id = 1")" web,1 app,2
