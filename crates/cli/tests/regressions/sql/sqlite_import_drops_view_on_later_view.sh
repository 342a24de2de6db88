#!/usr/bin/env bash
# `import --sqlite` carries over a view that reads another view, also if that one was recreated later.
. "$(dirname "$0")/../common.sh"
require_programs sqlite3
inner_view="CREATE VIEW open_issues AS SELECT id FROM issues"
sqlite3 source.db "CREATE TABLE issues (id INTEGER PRIMARY KEY); INSERT INTO issues VALUES (1);
  $inner_view; CREATE VIEW ready_issues AS SELECT id FROM open_issues" || fail_setup "sqlite3 failed"
[ "${CONTROL:-0}" = 1 ] || sqlite3 source.db "DROP VIEW open_issues; $inner_view" || fail_setup "sqlite3 failed"
run_command . init a
try_command a import --sqlite source.db
assert_one_of "$(query_rows a "SELECT id FROM ready_issues")" 1
