#!/usr/bin/env bash
# A push of 900 children does not stall other databases if it has not pulled a resolution of an unrelated
# row of the parent table. CONTROL=1 has no conflict.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT, views INTEGER MERGE SUM);
  CREATE TABLE posts (id INTEGER PRIMARY KEY, author INTEGER REFERENCES users)" "INSERT INTO users VALUES (1, 'ada', 0), (2, 'bob', 0)" a b c
push_sql a "UPDATE users SET name = 'Bob' WHERE id = 2"
[ -z "${CONTROL:-}" ] || sync_clones c
commit_sql c "UPDATE users SET name = 'Robert' WHERE id = 2"
run_command c sync --on-conflict ours
start_serve a
write_commits 1 8000 2000 "UPDATE users SET views = views + 1 WHERE id = 1"
commit_sql b "$(render_series 900) INSERT INTO posts SELECT i, 1 FROM series"
assert_prepared_push short 1000 run_command b sync
