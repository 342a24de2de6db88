#!/usr/bin/env bash
# `REMOTE/BRANCH` means the remote's branch, or a command is refused, also if the local branch of that name is older than the remote.
# Promise: command-line.md, "A revision is `HEAD`, a branch, `REMOTE/BRANCH` or a prefix of a commit ID".
# Cause: only create_branch (client/src/revisions/branches.rs) checks the name; `remote add` does not. CONTROL=1 uses another name.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a b
run_command b branch "team/main${CONTROL:-}"
push_sql a "INSERT INTO t VALUES (1)"
try_command b remote add team "$cluster_url/a" || exit 0
try_command b merge team/main || exit 0
assert_one_of "$(query_rows b "SELECT id FROM t")" 1
