#!/usr/bin/env bash
# An update never reaches the row that a late commit put in place of the updated one, also after both older versions are retired.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (login TEXT PRIMARY KEY, name TEXT, role TEXT)" "INSERT INTO users VALUES ('sam', 'first', NULL)" a late
publish_migration a "CREATE TABLE rebuilt (login TEXT PRIMARY KEY, name TEXT NOT NULL, role TEXT);
  WITH cleaned AS (SELECT login, trim(name) AS name, role FROM users) INSERT INTO rebuilt SELECT * FROM cleaned;
  DROP TABLE users; ALTER TABLE rebuilt RENAME TO users"
publish_migration a "ALTER TABLE users REKEY id FROM (login)"
sync_clones a
commit_sql a "UPDATE users SET role = 'admin' WHERE name = 'first'"
commit_sql late "DELETE FROM users WHERE login = 'sam'; INSERT INTO users VALUES ('sam', 'second', NULL)"
run_command late sync --migrate
sync_clones late
[ -n "${CONTROL:-}" ] || run_command late remote retire-version 2
outcome=$(get_outcome a sync)
assert_one_of "$outcome: $(query_remote "SELECT name, role FROM users")" "conflict: second,"
