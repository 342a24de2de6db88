#!/usr/bin/env bash
# If `sql --sync` fails because an earlier claim in doubt was lost, the command of its hint delivers the new commit.
# CONTROL=1 leaves out the claim.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO issues (id) VALUES (1)" a b
stop_nodes TERM 1
[ -n "${CONTROL:-}" ] || ANABRANCH_RETRY_TIMEOUT=100ms try_claim b "UPDATE issues SET owner = 'b' WHERE owner IS NULL"
start_cluster
push_sql a "UPDATE issues SET owner = 'a'"
hint=$("$binary" -C b --json sql "INSERT INTO issues (id) VALUES (2)" --commit add --sync | jq -r '.error.hint // empty')
echo "hint: $hint"
for subcommand in $(grep -oP '`anabranch \K[a-z]+' <<<"$hint"); do try_command b "$subcommand"; done
assert_one_of "$(query_remote "SELECT id FROM issues")" "1;2"
