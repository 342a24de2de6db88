#!/usr/bin/env bash
# `pull --on-conflict ours` discards a late commit's write, so the clone now has work at the older version. An unforced retirement
# of that version is refused, as it is after the same choice with `resolve`, or else the clone's next sync still delivers its work.
source "$(dirname "$0")/../common.sh"

create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO t VALUES (1, 'old')" a late b
commit_sql late "DELETE FROM t"
publish_migration a "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)"
run_command a sync
run_command b sync --migrate
commit_sql b "UPDATE t SET title = 'ours'"
run_command late sync --migrate

if [ -z "${CONTROL:-}" ]; then
  run_command b pull --on-conflict ours
else
  [ "$(get_outcome b pull)" = conflict ] || fail_setup "the pull has no conflict"
  run_command b resolve --ours
fi
try_command a remote retire-version 1
outcome=$(get_outcome b sync --on-conflict ours)
try_command b sync --on-conflict ours
assert_one_of "$outcome: $(query_remote "SELECT * FROM t")" "ok: 1,ours"
