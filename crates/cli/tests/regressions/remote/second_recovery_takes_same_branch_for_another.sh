#!/usr/bin/env bash
# A branch is recovered after a second restore, also if a clone that never pulled it has recovered it after the first.
. "$(dirname "$0")/../common.sh"
restore_backup() {
  run_command . remote delete-database --url "$cluster_url/a" --id "$("$binary" remote status --url "$cluster_url/a" --json | jq -r '.databases[] | select(.name == "a") | .id')"
  run_command . restore "$1" "$cluster_url/a"
}
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a b c
for i in 10 11 12 13; do push_sql c "INSERT INTO t VALUES ($i)"; done
run_command . backup "$cluster_url/a" backup
run_command a switch -c work
commit_sql a "INSERT INTO t VALUES (2)"
run_command a push
run_command b switch work
push_sql b "INSERT INTO t VALUES (3)"
restore_backup backup
run_command a push --recover
for i in 4 5 6 7 8; do push_sql a "INSERT INTO t VALUES ($i)"; done
[ -n "${CONTROL:-}" ] || { run_command . backup "$cluster_url/a" backup; restore_backup backup; }
try_command b push --recover
run_command a sync
assert_one_of "$(query_rows a "SELECT id FROM t")" "1;2;3;4;5;6;7;8"
