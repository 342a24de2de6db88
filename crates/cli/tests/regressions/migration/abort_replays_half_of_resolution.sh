#!/usr/bin/env bash
# `migrate abort` replays a resolution that another branch has whole or not at all.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id TEXT PRIMARY KEY, title TEXT, total INTEGER NOT NULL DEFAULT 0 MERGE SUM)" \
  "INSERT INTO t VALUES ('1', 'old', 0)" a b
commit_sql a "UPDATE t SET title = 'a'"
push_sql b "UPDATE t SET title = 'b'"
apply_migration a "CREATE TABLE notes (id TEXT PRIMARY KEY)"
commit_sql a "INSERT INTO notes VALUES ('1')"
[ "$(get_outcome a pull)" = conflict ] || fail_setup "the pull reports no conflict"
run_command a resolve --sql "UPDATE t SET title = 'both', total = total + 10"
[ -n "${CONTROL:-}" ] || run_command a branch other
try_command a migrate abort
try_command a sync
assert_one_of "$(query_remote "SELECT title, total FROM t")" both,10 b,0
