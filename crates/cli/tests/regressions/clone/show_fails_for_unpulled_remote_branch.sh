#!/usr/bin/env bash
# Promise (command-line.md): `show [REVISION]` prints a commit, and REMOTE/BRANCH is a revision.
# Cause: `show` resolves the revision to an ID and looks that up again, but find_commit_by_id searches only local
# branches. For the same reason no ID that `log origin/BRANCH` prints can be shown before it is merged.
# CONTROL=1 pulls first.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" "INSERT INTO issues VALUES (1)" a b
push_sql b "INSERT INTO issues VALUES (2)"
[ -z "${CONTROL:-}" ] || run_command a pull
assert_one_of "$(get_outcome a show origin/main)" ok
