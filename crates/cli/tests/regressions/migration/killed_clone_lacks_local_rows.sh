#!/usr/bin/env bash
# A `clone` that is killed and repeated has the rows that the migrations insert into local tables.
. "$(dirname "$0")/../common.sh"
require_programs strace
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE LOCAL TABLE settings (name TEXT PRIMARY KEY, value INTEGER);
  INSERT INTO settings VALUES ('cursor', 0)" "INSERT INTO t VALUES (1)" a
for call_number in {1..12}; do
  rm -rf b
  # SIGKILL arrives at the given fdatasync. The control sends none.
  [ -n "${CONTROL:-}" ] || strace -f -o /dev/null -e trace=fdatasync -e "inject=fdatasync:signal=KILL:when=$call_number" \
    "$binary" clone "$cluster_url/a" b &>/dev/null
  try_command . clone "$cluster_url/a" b
  run_command b sync
  run_command b verify
  assert_one_of "$(query_rows b "SELECT * FROM settings")" "cursor,0"
done
