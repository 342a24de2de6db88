#!/usr/bin/env bash
# Promise (docs/operations.md, "Backups"): on a branch that the backup lacks, `push --recover` creates it again from the last entry that
# it shares with a branch of the remote.
# After a pushed branch has left main at version 2, main deletes a row and accepts a late commit of version 1, which is then retired
# without --force. After a restore, the recovered branch has neither main's delete nor, with VARIANT=migration, its migration 3.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, note TEXT)" "INSERT INTO issues VALUES (1, 'a')" a b late
commit_sql late "INSERT INTO issues VALUES (3, 'c')"
publish_migration a "CREATE TABLE labels (id INTEGER PRIMARY KEY)"
run_command b migrate
sync_clones a b
run_command . backup "$cluster_url/a" backup
run_command b switch -c archive
push_sql b "INSERT INTO issues VALUES (2, 'b')"
push_sql a "DELETE FROM issues WHERE id = 1"
[ "${VARIANT:-}" != migration ] || publish_migration a "ALTER TABLE issues DROP COLUMN note"
run_command late migrate
sync_clones late a

run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
run_command a push --recover --upgrade
run_command late push --recover
run_command b switch main
run_command b migrate
sync_clones a late b a late b
[ -n "${CONTROL:-}" ] || run_command a remote retire-version 1
run_command b switch archive
outcome=$(get_outcome b push --recover)
try_command b sync
run_command . clone "$cluster_url/a" recovered --branch archive
assert_one_of "$outcome: $(query_rows recovered "SELECT * FROM issues"), clone: $(query_rows b "SELECT * FROM issues")" "ok: 1,a;2,b, clone: 1,a;2,b"
