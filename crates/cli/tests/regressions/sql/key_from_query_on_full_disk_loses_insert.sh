#!/usr/bin/env bash
# Two equal rows do not become one if the disk was full when a query computed their key. That query may fail instead.
# CONTROL=1 injects no error.
. "$(dirname "$0")/../common.sh"
require_programs strace
create_database "CREATE TABLE ledger (id INTEGER PRIMARY KEY, amount INTEGER)" "INSERT INTO ledger VALUES (1, 100)" a b
query="SELECT max(id) + 1 FROM ledger"
run_command a sql "$query"
marker=$(basename a/.anabranch/numbered-*)
injection=--inject=open,openat:error=ENOSPC; [ -z "${CONTROL:-}" ] || injection=
strace --follow-forks --quiet=all --trace=open,openat --trace-path="$(realpath b)/.anabranch/$marker" $injection \
  "$binary" -C "$(realpath b)" sql "$query" >&2 || run_command b sql "$query"
for clone in a b; do commit_sql $clone "INSERT INTO ledger VALUES (2, -10)"; done
sync_clones a
assert_one_of "$(get_outcome b sync)" conflict
