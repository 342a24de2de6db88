#!/usr/bin/env bash
# Promise (docs/merging.md): `ours` is refused if it would undo a key update whose other values a MERGE rule prefers.
# CONTROL=1 writes our maximum before the migration.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE bids (id INTEGER PRIMARY KEY, note TEXT, amount INTEGER MERGE MAX)" "INSERT INTO bids VALUES (1, NULL, 10)" a b
push_sql a "UPDATE bids SET id = 2, amount = 99"
commit_sql b "UPDATE bids SET note = 'new'${CONTROL:+, amount = 20}"
publish_migration a "UPDATE bids SET amount = amount * 100"
run_command b migrate
[ -n "${CONTROL:-}" ] || commit_sql b "UPDATE bids SET amount = 2000"
try_command b sync --on-conflict ours
assert_one_of "$(query_remote "SELECT amount FROM bids")" 9900
