#!/usr/bin/env bash
# A later edit of a cell conflicts with the recovery of its value, because its author had the write that the recovery superseded.
# `ours` then gives the edited value.
# CONTROL=1 leaves out the older write, so that clone c needs no resolution.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE padding (id INTEGER PRIMARY KEY)" \
  "INSERT INTO t VALUES (1, 'zero')" a b
run_command . backup "$cluster_url/a" backup
[ -n "${CONTROL:-}" ] || push_sql a "UPDATE t SET name = 'first'"
start_serve b
write_commits 1 260 1 "INSERT INTO padding VALUES ({index})"
run_command . clone "$cluster_url/a" c
push_sql c "UPDATE t SET name = 'second'"
sync_clones b
push_sql b "UPDATE t SET name = 'third'"
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
run_command a push --recover
try_command c push --recover || { run_command c resolve --ours; run_command c push; }
if [ -z "${CONTROL:-}" ]; then
  require_stop b "cell t 1" push --recover
  run_command b resolve --ours
fi
assert_one_of "$(get_outcome b push --recover): $(query_remote "SELECT name FROM t")" "ok: third"
