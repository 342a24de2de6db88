#!/usr/bin/env bash
# A push of 900 children that refer to a UNIQUE column does not stall other databases, however many
# increments of their parent it has not pulled. CONTROL=1 refers to the primary key.
. "$(dirname "$0")/../common.sh"
column=login
[ -z "${CONTROL:-}" ] || column=id
create_database "CREATE TABLE users (id TEXT PRIMARY KEY, login TEXT UNIQUE, views INTEGER MERGE SUM);
  CREATE TABLE posts (id INTEGER PRIMARY KEY, author TEXT REFERENCES users ($column))" "INSERT INTO users VALUES ('ada', 'ada', 0)" a b
start_serve a
write_commits 1 8000 2000 "UPDATE users SET views = views + 1"
commit_sql b "$(render_series 900) INSERT INTO posts SELECT i, 'ada' FROM series"
assert_prepared_push short 1000 run_command b sync
