#!/usr/bin/env bash
# MRG-2, MRG-3: an update does not conflict with the write that its author had, also after a recovery.
# Cause (3f9b91ad): `ours` on a cell conflict now writes the winning cell again instead of retracting the older write.
# That resolving write is concurrent with each later edit in another clone, and `theirs` discards the edit.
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
outcome=$(get_outcome b push --recover)
[ "$outcome" = ok ] || { run_command b resolve --theirs; run_command b push; }
assert_one_of "$outcome: $(query_remote "SELECT name FROM t")" "ok: third"
