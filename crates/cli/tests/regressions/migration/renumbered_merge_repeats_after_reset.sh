#!/usr/bin/env bash
# A merge of the commits of a renumbered migration is refused, or applies them once, also after a reset.
# CONTROL=1 leaves out the reset.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, attempts INTEGER)" \
  "INSERT INTO issues VALUES (1, 'one', 0), (2, 'two', 0)" a b
mkdir own
echo "ALTER TABLE issues ADD COLUMN votes INTEGER NOT NULL DEFAULT 0 MERGE SUM" >own/0002_votes.sql
run_command b migrate --from own
own_sql="UPDATE issues SET votes = votes + 1"
commit_sql b "$own_sql"
publish_migration a "CREATE TABLE labels (id INTEGER PRIMARY KEY)"
run_command b migrate abort
run_command b migrate
mv own/0002_votes.sql own/0003_votes.sql
run_command b migrate --from own
run_command b push --upgrade
run_command a migrate
sync_clones a b
[ "$(get_outcome b merge aborted-migration-2)" != schema_version ] || exit 0
[ -n "${CONTROL:-}" ] || try_command b reset origin/main
run_command b commit -m "Reworded"
try_command b merge aborted-migration-2
run_command b sync
assert_one_of "$(query_remote "SELECT votes FROM issues")" "1;1"
