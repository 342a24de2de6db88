#!/usr/bin/env bash
# A claim is in doubt, and another clone takes its row. If the clone creates a branch before it syncs, one of those two commands
# fails or says that the claim was discarded.
source "$(dirname "$0")/../common.sh"

create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO issues VALUES (1, NULL)" a b
run_command a remote freeze
[ "$(try_claim b "UPDATE issues SET owner = 'b' WHERE id = 1 AND owner IS NULL")" = unavailable ] || fail_setup "the claim is not in doubt"
run_command a remote unfreeze
push_sql a "UPDATE issues SET owner = 'a'"

is_reported=no
[ -n "${CONTROL:-}" ] || "$binary" -C b branch work &>>output.txt || is_reported=yes
"$binary" -C b sync &>>output.txt || is_reported=yes
cat output.txt
! grep -qi claim output.txt || is_reported=yes
assert_one_of "owner: $(query_remote "SELECT owner FROM issues"), reported: $is_reported" "owner: a, reported: yes"
