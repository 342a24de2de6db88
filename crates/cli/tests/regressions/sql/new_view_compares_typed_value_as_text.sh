#!/usr/bin/env bash
# In a view that a new migration creates, EXCEPT of a UUID and its spelling in a TEXT column removes the row, or is refused.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE users (id UUID PRIMARY KEY); CREATE TABLE logins (user_id TEXT PRIMARY KEY)" \
  "INSERT INTO users VALUES ('00000000-0000-0000-0000-00000000000a'); INSERT INTO logins VALUES ('0000000000000000000000000000000A')"
query="SELECT id FROM users EXCEPT SELECT user_id FROM logins"
if [ -z "${CONTROL:-}" ]; then
  [ "$(try_migration a "CREATE VIEW inactive_users AS $query")" != refused ] || exit 0
  query="SELECT id FROM inactive_users"
fi
assert_statement_result "DELETE FROM users WHERE id IN ($query)" "SELECT count(*) FROM users" 1
