#!/usr/bin/env bash
# A hexadecimal --param equals its BLOB also inside nullif($1, ''), which is the documented way to pass NULL.
# CONTROL=1 leaves out nullif.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE files (id INTEGER PRIMARY KEY, digest BLOB)" "INSERT INTO files VALUES (1, X'00ff'), (2, X'1234')"
digest="nullif(\$1, '')"
[ -z "${CONTROL:-}" ] || digest='$1'
outcome=$(get_outcome a sql "DELETE FROM files WHERE digest IS NOT $digest" --param 00ff)
assert_one_of "$outcome: $(query_rows a "SELECT id FROM files")" "ok: 1" "refused: 1;2"
