#!/usr/bin/env bash
# After a restore, `push --recover --upgrade` delivers a lost type conversion and the commits after it, also if the remote had accepted a late '007'.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, code TEXT)" "INSERT INTO t VALUES (1, '5')" a b
run_command . backup "$cluster_url/a" backup
publish_migration a "ALTER TABLE t ALTER COLUMN code TYPE INTEGER"
# The control's late value has no leading zero.
commit_sql b "INSERT INTO t VALUES (2, '$([ -n "${CONTROL:-}" ] || echo 00)7')"
run_command b migrate
# The loss of the zeros is a conflict, which the author accepts.
try_command b sync || run_command b resolve --ours
sync_clones b a
push_sql a "INSERT INTO t VALUES (3, 3)"
[ "$(query_remote "SELECT * FROM t")" = "1,5;2,7;3,3" ] || fail_setup "the remote lacks the late commit"

run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
try_command a push --recover --upgrade || try_command a migrate abort
try_command b push --recover --upgrade
try_command a push --recover --upgrade
assert_one_of "$(query_remote "SELECT * FROM t")" "1,5;2,7;3,3"
