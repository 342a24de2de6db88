#!/usr/bin/env bash
# If two clones insert equal content and one reverts its insert, the other's row remains, also after an edited row has taken its first key.
# CONTROL=1 lets clone b pull the edited row first.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE labels (id UUID, name TEXT, CONTENT KEY id FROM (name))" "" a b
commit_sql a "INSERT INTO labels (name) VALUES ('bug')"
push_sql a "UPDATE labels SET name = 'defect'"
[ -z "${CONTROL:-}" ] || sync_clones b
push_sql a "INSERT INTO labels (name) VALUES ('bug')"
commit_id=$(get_head_id a)
commit_sql b "INSERT INTO labels (name) VALUES ('bug')"
require_discards b "" sync
run_command a revert "$commit_id"
try_command a sync
assert_one_of "$(query_remote "SELECT name FROM labels ORDER BY name")" "bug;defect"
