#!/usr/bin/env bash
# A UNIQUE collision that the same clone's later update removes is no conflict, also across an unrelated migration.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id TEXT PRIMARY KEY, login TEXT UNIQUE)" "" a b
push_sql a "INSERT INTO users VALUES ('1', 'sam')"
commit_sql b "INSERT INTO users VALUES ('2', 'sam')"
if [ -z "${CONTROL:-}" ]; then
  publish_migration a "CREATE TABLE unrelated (id TEXT PRIMARY KEY)"
  run_command b migrate
fi
commit_sql b "UPDATE users SET login = 'sam2' WHERE id = '2'"
outcome=$(get_outcome b sync)
assert_one_of "$outcome: $(query_remote "SELECT login FROM users ORDER BY id")" "ok: sam;sam2"
