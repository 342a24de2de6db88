#!/usr/bin/env bash
# A clone that is restored in place after its last command has exited has the rows of the backup.
. "$(dirname "$0")/../common.sh"
require_programs pgrep
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY, body BLOB)" ""
run_command a sql "INSERT INTO notes VALUES (1, randomblob(900000))"
cp -a a backup
# This mistaken statement also makes a collection due.
run_command a sql "DELETE FROM notes; $(render_series 90) INSERT INTO notes SELECT i + 10, randomblob(100000) FROM series"
collector_id=$(pgrep -f -- "-C $PWD/a gc --auto")
has_exited() { ! grep -qs '^State:.[^Z]' "/proc/$collector_id/status"; }
# The collector sleeps once it has copied the live chunks to a third segment.
is_waiting() { has_exited || grep -qs nanosleep /proc/"$collector_id"/task/*/wchan && [ "$(ls a/.anabranch/store/segments | wc -l)" -gt 2 ]; }
wait_until 30 is_waiting
# CONTROL=1 lets the collector exit first.
[ -z "${CONTROL:-}" ] || wait_until 70 has_exited
# `cp` takes the entries of a directory in an arbitrary order. These commands copy `store` before `state`.
cp -a backup/.anabranch/store a/.anabranch/
cp -a backup/. a/
wait_until 70 has_exited
assert_one_of "$(query_rows a "SELECT id, length(body) FROM notes")" "1,900000"
