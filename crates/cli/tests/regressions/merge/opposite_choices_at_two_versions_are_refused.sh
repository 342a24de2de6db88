#!/usr/bin/env bash
# One side wins a cell at version 1, and the other at version 2, where it or both have written it again. The last choice decides the cell.
. "$(dirname "$0")/../common.sh"

# choose_in_turn WRITERS FIRST_SIDE SECOND_SIDE EXPECTED_LABEL: WRITERS names the clones that write at version 2.
choose_in_turn() {
  local a=a_$1_$2 b=b_$1_$2
  create_database "CREATE TABLE labels (id INTEGER PRIMARY KEY, label TEXT)" "INSERT INTO labels VALUES (1, 'initial')" "$a" "$b"
  push_sql "$a" "UPDATE labels SET label = 'a1'"
  commit_sql "$b" "UPDATE labels SET label = 'b1'"
  publish_migration "$a" "ALTER TABLE labels ADD note TEXT"
  [[ $1 != *a* ]] || push_sql "$a" "UPDATE labels SET label = 'a2'"
  run_command "$b" migrate
  [[ $1 != *b* ]] || commit_sql "$b" "UPDATE labels SET label = 'b2'"
  assert_one_of "$(get_outcome "$b" sync)" conflict
  run_command "$b" resolve "--$2" labels
  assert_one_of "$(get_outcome "$b" resolve "--$3" labels)" ok
  assert_one_of "$(get_outcome "$b" sync): $(query_remote "SELECT label FROM labels" "$cluster_url/$a")" "ok: $4"
}

choose_in_turn a ours theirs a2
choose_in_turn b theirs ours b2
choose_in_turn ab ours theirs a2
choose_in_turn ab theirs ours b2
