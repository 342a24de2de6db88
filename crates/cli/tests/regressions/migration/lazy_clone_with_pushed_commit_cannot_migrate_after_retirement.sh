#!/usr/bin/env bash
# A lazy clone whose only work is an acknowledged claim migrates from a retired version, although the migration fills a local table.
# Promise (lazy-clones#limits): `migrate` is refused only with unpushed work or changed inputs, and only if the clone's rows lack commits.
# CONTROL=1 syncs after the claim.
. "$(dirname "$0")/../common.sh"
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY, v TEXT)" "INSERT INTO t VALUES (1, 'old')" a
run_command . clone "$cluster_url/a" b --lazy --ephemeral
run_command b sql "UPDATE t SET v = 'mine'" --commit claim --push --expect-rows 1
[ -z "${CONTROL:-}" ] || run_command b sync
run_command a sync
publish_migration a "INSERT INTO notes SELECT * FROM t"
run_command a remote retire-version 1
assert_one_of "$(get_outcome b sync --migrate): $(query_rows b "SELECT * FROM notes")" "ok: 1,mine"
