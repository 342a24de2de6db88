#!/usr/bin/env bash
# A merge of the commits of a renumbered migration is refused, or keeps their reads and key updates.
# CONTROL=1 makes the same commit after the renumbering.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, attempts INTEGER)" \
  "INSERT INTO issues VALUES (1, 'one', 0), (2, 'two', 0)" a b
mkdir own
echo "ALTER TABLE issues ADD COLUMN votes INTEGER NOT NULL DEFAULT 0 MERGE SUM" >own/0002_votes.sql
run_command b migrate --from own
own_sql="UPDATE issues SET votes = 1, $([ -n "${KEY_SWAP:-}" ] && echo "id = 3 - id" || echo "attempts = attempts + 1")"
[ -n "${CONTROL:-}" ] || commit_sql b "$own_sql"
publish_migration a "CREATE TABLE labels (id INTEGER PRIMARY KEY)"
run_command b migrate abort
run_command b migrate
mv own/0002_votes.sql own/0003_votes.sql
run_command b migrate --from own
run_command b push --upgrade
run_command a migrate
sync_clones a b
if [ -n "${CONTROL:-}" ]; then commit_sql b "$own_sql"; else [ "$(get_outcome b merge aborted-migration-2)" != schema_version ] || exit 0; fi
push_sql a "UPDATE issues SET attempts = attempts + 1 WHERE id = 1"
outcome=$(get_outcome b sync)
query_remote "SELECT * FROM issues"
assert_one_of "$outcome" conflict
