#!/usr/bin/env bash
# An update of a copy merges with an older edit of a cell that no migration reads, also after a retirement that loses no work.
# Cause: once the lineage is released, `find_key_inputs` (history/src/merge/untraced_moves.rs) takes every cell of the source
# row for an input of a key that is no plain copy of its cells.
# CONTROL=1 leaves out the retirement.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE teams (id INTEGER PRIMARY KEY, note TEXT); CREATE TABLE users (id INTEGER PRIMARY KEY, team INTEGER, login TEXT)" \
  "INSERT INTO teams VALUES (1, NULL); INSERT INTO users VALUES (1, 1, 'sam')" a b
migration="CREATE TABLE members (login TEXT PRIMARY KEY, role TEXT); INSERT INTO members SELECT login, NULL FROM teams JOIN users ON teams.id = team"
push_sql a "UPDATE teams SET note = 'edited'"
publish_migration a "$migration"
sync_clones a
run_command b migrate --from a.migrations
commit_sql b "UPDATE members SET role = 'admin'"
[ -n "${CONTROL:-}" ] || run_command a remote retire-version 1 --force
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT role FROM members")" "ok: admin"
