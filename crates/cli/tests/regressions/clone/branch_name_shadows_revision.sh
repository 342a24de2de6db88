#!/usr/bin/env bash
# `merge NAME` merges the revision that NAME denotes or fails, also after an attempt to create a branch `head` or `origin/main`.
# Promise: command-line.md, a revision is `HEAD`, a branch or `REMOTE/BRANCH`; bad input gets a clear error.
# Cause: create_branch accepts both names. check_out_branch reads `head` in any case as HEAD, and prefers a local branch to a remote one,
# so both merges print "Already up to date". Git refuses `HEAD` as a name and warns that `origin/main` is ambiguous.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a b
name=head${CONTROL:+_office}
try_command a switch -c $name || { name=other; run_command a switch -c $name; }
commit_sql a "INSERT INTO t VALUES (2)"
run_command a switch main
[ -n "${CONTROL:-}" ] || try_command a branch origin/main
push_sql b "INSERT INTO t VALUES (3)"
expected=1
! try_command a merge $name || expected+=";2"
! try_command a merge origin/main || expected+=";3"
assert_one_of "$(query_rows a "SELECT id FROM t")" "$expected"
