#!/usr/bin/env bash
# The command in the hint of `switch origin/main` succeeds. CONTROL=1 switches to the unknown branch `topic`.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a
name=origin/main; [ -z "${CONTROL:-}" ] || name=topic
arguments=$("$binary" -C a switch $name 2>&1 | grep -o 'switch -c [^`]*') || fail_setup "the hint does not name switch -c"
assert_one_of "$(get_outcome a $arguments)" ok
