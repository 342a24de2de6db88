#!/usr/bin/env bash
# `migrate abort` replays an insert although the migration has added or dropped a foreign key, and its references still conflict with
# a concurrent exchange of their parents' values. It also replays the reinsert of a row that an older version has updated.
. "$(dirname "$0")/../common.sh"
schema="CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT UNIQUE, note TEXT);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, author INTEGER REFERENCES users, reviewer TEXT, owner TEXT REFERENCES users (name))"
rows="INSERT INTO users (id, name) VALUES (1, 'Ann'), (2, 'Bob')"
index=0
for migration in "ALTER TABLE issues ADD FOREIGN KEY (reviewer) REFERENCES users (name)" "ALTER TABLE issues DROP COLUMN author"; do
  author=author$((++index)) other=other$index
  create_database "$schema" "$rows" $author $other
  apply_migration $author "$migration"
  commit_sql $author "INSERT INTO issues (id, reviewer, owner) VALUES (1, 'Bob', 'Ann')"
  assert_one_of "$(get_outcome $author migrate abort): $(query_rows $author "SELECT * FROM issues")" "ok: 1,,Bob,Ann"
  push_sql $other "UPDATE users SET name = iif(id = 1, 'Bob', 'Ann')"
  assert_one_of "$(get_outcome $author sync)" conflict
  assert_one_of "$(get_outcome $author resolve --ours): $(query_rows $author "SELECT users.id FROM issues JOIN users ON owner = name")" "ok: 1"
done

create_database "$schema" "$rows" a
push_sql a "UPDATE users SET note = 'older'"
publish_migration a "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)"
apply_migration a "ALTER TABLE users ADD COLUMN email TEXT"
commit_sql a "DELETE FROM users WHERE id = 1; INSERT INTO users (id, name) VALUES (1, 'Cy')"
run_command a migrate abort
sync_clones a
assert_one_of "$(query_remote "SELECT * FROM users")" "1,Cy,;2,Bob,older"
