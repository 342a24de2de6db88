#!/usr/bin/env bash
# A clone of a misspelled branch has no commits to publish, so its hint does not name `switch -c`.
# CONTROL=1 clones main.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a
branch=mian; [ -z "${CONTROL:-}" ] || branch=main
assert_one_of "$("$binary" clone "$cluster_url/a" b --branch $branch 2>&1 | grep -c 'switch -c')" 0
