#!/usr/bin/env bash
# A backup that is aimed at the backup of another database is refused, also if that database began as a restore of the other one.
# CONTROL=1 creates the second database with a push.
. "$(dirname "$0")/../common.sh"
schema="CREATE TABLE t (id INTEGER PRIMARY KEY)"
create_database "$schema" "INSERT INTO t VALUES (1)" a
run_command . backup "$cluster_url/a" backup
if [ -n "${CONTROL:-}" ]; then
  create_database "$schema" "INSERT INTO t VALUES (1)" staging
else
  run_command . restore backup "$cluster_url/staging"
  run_command . clone "$cluster_url/staging" staging
fi
push_sql staging "DELETE FROM t"
push_sql a "INSERT INTO t VALUES (2)"
run_command . backup "$cluster_url/a" backup

try_command . backup "$cluster_url/staging" backup
run_command . restore backup "$cluster_url/restored"
assert_one_of "$(query_remote "SELECT id FROM t" "$cluster_url/restored")" "1;2"
