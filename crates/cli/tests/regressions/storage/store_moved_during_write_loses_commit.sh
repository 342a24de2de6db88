#!/usr/bin/env bash
# A commit that reports success while the clone's store is being moved to another file system is readable after the move.
# Cause: `mv` copies a segment, the commit appends to the original, and `mv` then deletes that.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v BLOB)" "INSERT INTO t VALUES (1, randomblob(100000))"
write_row() { outcome=$(get_outcome a sql "INSERT INTO t VALUES (2, randomblob(100000))" --commit edit); }
# These are the steps of `mv` across file systems. CONTROL=1 writes after them.
cp -a a/.anabranch/store moved
[ -n "${CONTROL:-}" ] || write_row
rm -r a/.anabranch/store
ln -s "$PWD/moved" a/.anabranch/store
[ -z "${CONTROL:-}" ] || write_row
assert_one_of "$outcome: $(query_rows a "SELECT sum(length(v)) FROM t")" "ok: 200000"
