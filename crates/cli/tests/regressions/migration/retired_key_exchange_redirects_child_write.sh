#!/usr/bin/env bash
# After a retirement, an update of a child changes that child or conflicts, even if two parents exchanged their keys.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id TEXT PRIMARY KEY, login TEXT, person TEXT);
  CREATE TABLE permissions (user_id TEXT PRIMARY KEY REFERENCES users (id), role TEXT)" \
  "INSERT INTO users VALUES ('1', 'sam', 'Sam Ito'), ('2', 'sam2', 'Sam Roy');
  INSERT INTO permissions VALUES ('1', 'guest'), ('2', 'guest')" a b
push_sql b "UPDATE users SET login = iif(id = '1', 'sam2', 'sam')"
publish_migration a "ALTER TABLE users REKEY id FROM (login)"
commit_sql a "UPDATE permissions SET role = 'admin' WHERE user_id = (SELECT id FROM users WHERE person = 'Sam Ito')"
[ "$(deliver_commits b)" = ok ] || fail_setup "clone b did not upgrade"
[ -n "${CONTROL:-}" ] || run_command b remote retire-version 1 --force
assert_one_of "$(get_outcome a sync): $(query_remote "SELECT person FROM users JOIN permissions ON user_id = id WHERE role = 'admin'")" \
  "ok: Sam Ito" "conflict: "
