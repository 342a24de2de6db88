#!/usr/bin/env bash
# A CHECK conflict retracts only the violating increment, also if its row is in a UNIQUE conflict too.
. "$(dirname "$0")/../common.sh"
slug=x
[ -z "${CONTROL:-}" ] || slug=y
create_database "CREATE TABLE projects (id INTEGER PRIMARY KEY, slug TEXT UNIQUE, budget INTEGER MERGE SUM CHECK (budget >= 0))" \
  "INSERT INTO projects VALUES (1, 'a', 100), (2, 'b', 100)" a b
for difference in 500 -10 -550; do commit_sql b "UPDATE projects SET budget = budget + $difference WHERE id = 1"; done
commit_sql b "UPDATE projects SET slug = '$slug' WHERE id = 1"
push_sql a "UPDATE projects SET budget = budget - 60 WHERE id = 1; UPDATE projects SET slug = 'x' WHERE id = 2"
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_remote "SELECT budget FROM projects WHERE id = 1")" "ok: 530"
