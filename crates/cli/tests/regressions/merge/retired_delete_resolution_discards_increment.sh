#!/usr/bin/env bash
# A resolution against a delete of a retired version keeps a third clone's acknowledged write to another cell.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id TEXT PRIMARY KEY, title TEXT, total INTEGER NOT NULL DEFAULT 0 MERGE SUM)" \
  "INSERT INTO t VALUES ('1', 'old', 100)" a b c late
publish_migration a "CREATE TABLE unrelated (id TEXT PRIMARY KEY)"
run_command b migrate; run_command c migrate; sync_clones b c
commit_sql late "DELETE FROM t"
[ "$(deliver_commits late)" = ok ] || fail_setup "the late delete was not delivered"
sync_clones a late
[ -n "${CONTROL:-}" ] || run_command a remote retire-version 1
commit_sql b "UPDATE t SET title = 'new'"
commit_sql c "UPDATE t SET total = total + 20"
# The update cannot win against the retired delete, so statements write the row again.
[ -n "${CONTROL:-}" ] || require_stop c "existence t 1" sync --on-conflict ours
try_command c sync
run_command c resolve --sql "INSERT INTO t VALUES ('1', 'old', 120)"
sync_clones c
try_command b sync || run_command b resolve --sql "UPDATE t SET title = 'new'"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT title, total FROM t")" "ok: new,120"
