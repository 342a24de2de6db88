#!/usr/bin/env bash
# A pushed branch reverts an insert, and inserts a row that gets its key. If a forced retirement makes that revert undeliverable, the merge keeps
# both identical KEEP rows, and stops at different ones. CONTROL=1 does not push the branch.
. "$(dirname "$0")/../common.sh"
index=0
# assert_merge SCHEMA MIGRATION FIRST_INSERT SECOND_INSERT EXPECTED
assert_merge() {
  local clone=clone$((++index)) insert_id
  create_database "$1" "" $clone
  push_sql $clone "$3"
  insert_id=$(get_head_id $clone)
  publish_migration $clone "$2"
  sync_clones $clone
  run_command $clone switch -c topic
  run_command $clone revert "$insert_id"
  commit_sql $clone "$4"
  [ -n "${CONTROL:-}" ] || sync_clones $clone
  run_command $clone switch main
  run_command $clone remote retire-version 1 --force
  sync_clones $clone
  [ "$(get_outcome $clone merge topic)" = schema_version ] || fail_setup "the revert is deliverable"
  assert_one_of "$(get_outcome $clone merge topic): $(query_rows $clone "SELECT kind FROM events")" "$5"
}
numbered="CREATE TABLE events (id INTEGER PRIMARY KEY, kind TEXT)" unrelated="CREATE TABLE unrelated (id INTEGER PRIMARY KEY)"
insert="INSERT INTO events (kind) VALUES ('ping')" first="INSERT INTO events VALUES (1, 'ping')"
assert_merge "CREATE TABLE events (id UUID, kind TEXT, CONTENT KEY id ON DUPLICATE KEEP)" "$unrelated" "$insert" "$insert" "ok: ping;ping"
assert_merge "$numbered" "ALTER TABLE events REKEY id ON DUPLICATE KEEP" "$first" "$insert" "ok: ping;ping"
assert_merge "$numbered" "$unrelated" "$first" "INSERT INTO events VALUES (1, 'pong')" "conflict: ping"
assert_merge "$numbered" "UPDATE events SET id = id + 10" "$first" "INSERT INTO events VALUES (11, 'pong')" "conflict: ping"
