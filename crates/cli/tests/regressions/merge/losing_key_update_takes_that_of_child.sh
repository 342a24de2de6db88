#!/usr/bin/env bash
# A policy that rejects the key update of a parent lists that of its child, which contains the cascade.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE projects (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, project INTEGER REFERENCES projects ON UPDATE CASCADE)" \
  "INSERT INTO projects VALUES (1, 'app'), (2, 'web'); INSERT INTO issues VALUES (1, 2)" a b
push_sql a "UPDATE projects SET id = 6 WHERE id = 2; UPDATE issues SET id = 5"
commit_sql b "UPDATE projects SET name = 'site' WHERE id = 2"
require_discards b "issues 1;issues 5;projects 2;projects 6" sync --on-conflict ours
push_sql b "UPDATE issues SET id = 5"
assert_one_of "$(query_remote "SELECT id, project FROM issues")" 5,2
