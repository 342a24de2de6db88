#!/usr/bin/env bash
# After a restore, `push --recover --upgrade` delivers a lost migration and the later commits, also if a late commit had a resolved conflict.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, code TEXT)" "INSERT INTO t VALUES (1, 'x')" a b c
run_command . backup "$cluster_url/a" backup
publish_migration a "CREATE UNIQUE INDEX t_code ON t (code)"
commit_sql b "INSERT INTO t VALUES (2, 'y')"
# The control has no conflicting late commit.
[ -n "${CONTROL:-}" ] || commit_sql c "INSERT INTO t VALUES (3, 'y')"
for clone in b c; do run_command $clone migrate; run_command $clone sync --on-conflict theirs; done
push_sql a "INSERT INTO t VALUES (4, 'z')"
[ "$(query_remote "SELECT * FROM t")" = "1,x;2,y;4,z" ] || fail_setup "the late conflict was not resolved"

run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
try_command a push --recover --upgrade || try_command a migrate abort
for clone in b c a; do try_command $clone push --recover --upgrade; done
assert_one_of "$(query_remote "SELECT * FROM t")" "1,x;2,y;4,z"
