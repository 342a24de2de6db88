#!/usr/bin/env bash
# A late insert redirects no reference to a column that an earlier migration file numbered.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (name TEXT PRIMARY KEY)" "INSERT INTO users VALUES ('mia')" a b
outcome=$(try_migration a "ALTER TABLE users ADD number INTEGER;
  UPDATE users SET number = ranked.number FROM (SELECT name, row_number() OVER (ORDER BY name) AS number FROM users) AS ranked
  WHERE ranked.name = users.name")
[ "$outcome" != ok ] || outcome=$(try_migration a "CREATE UNIQUE INDEX users_by_number ON users (number);
  CREATE TABLE issues (id TEXT PRIMARY KEY, owner INTEGER REFERENCES users (number))")
if [ "$outcome" = ok ]; then
  run_command a push --upgrade
  push_sql a "INSERT INTO issues SELECT '1', number FROM users WHERE name = 'mia'"
  commit_sql b "INSERT INTO users VALUES ('$([ -n "${CONTROL:-}" ] && echo zoe || echo ada)')"
  outcome="$(deliver_commits b): $(query_remote "SELECT name FROM issues JOIN users ON number = owner")"
fi
assert_one_of "$outcome" "ok: mia" "conflict: mia"
