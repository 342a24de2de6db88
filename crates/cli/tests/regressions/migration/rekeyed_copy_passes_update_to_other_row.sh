#!/usr/bin/env bash
# An update conflicts with a late commit that gives its row's content key to another row, also if the table was copied through a common table first.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT, name TEXT, role TEXT)" "INSERT INTO users VALUES (1, 'sam', 'first', NULL)" a late
copy_sql="WITH cleaned AS (SELECT id, login, trim(name), role FROM users) INSERT INTO rebuilt SELECT * FROM cleaned"
[ -z "${CONTROL:-}" ] || copy_sql="INSERT INTO rebuilt SELECT id, login, trim(name), role FROM users"
publish_migration a "CREATE TABLE rebuilt (id INTEGER PRIMARY KEY, login TEXT NOT NULL, name TEXT, role TEXT); $copy_sql;
  DROP TABLE users; ALTER TABLE rebuilt RENAME TO users; ALTER TABLE users REKEY id FROM (login)"
sync_clones a
commit_sql a "UPDATE users SET role = 'admin' WHERE name = 'first'"
commit_sql late "UPDATE users SET login = 'sam.old' WHERE id = 1; INSERT INTO users VALUES (2, 'sam', 'second', NULL)"
run_command late sync --migrate
outcome=$(get_outcome a sync)
assert_one_of "$outcome: $(query_remote "SELECT name, role FROM users ORDER BY name")" "conflict: first,;second," "ok: first,admin;second,"
