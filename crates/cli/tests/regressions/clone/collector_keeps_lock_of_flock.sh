#!/usr/bin/env bash
# The lock of `flock FILE anabranch ...` is free when the command has exited, also if it has started a collection.
. "$(dirname "$0")/../common.sh"
require_programs flock
require_idle_machine
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY, body BLOB)" ""
run_command a sql "INSERT INTO notes VALUES (1, randomblob(900000))"
# Nine megabytes make a collection due. CONTROL=1 writes less.
[ -n "${CONTROL:-}" ] && row_count=1 || row_count=90
flock clone.lock "$binary" -C a sql "DELETE FROM notes; $(render_series $row_count) INSERT INTO notes SELECT i, randomblob(100000) FROM series" ||
  fail_setup "the write failed"
flock --timeout 1 clone.lock true && result=free || result=held
run_command a gc
assert_one_of "$result" free
