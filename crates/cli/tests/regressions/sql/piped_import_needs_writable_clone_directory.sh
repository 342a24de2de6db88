#!/usr/bin/env bash
# Promise (docs/import-export.md): `import TABLE -` reads stdin.
# If only .anabranch is writable, a piped import fails with "cannot read -: Permission denied", while the import of a file works.
# Regression of ad8be8c.
# Cause: open_input (cli/src/commands/import.rs) creates its temporary file in the clone's top directory instead of .anabranch, and reports
# each error of that file as a failure to read the input.
# CONTROL=1 imports a regular file.
. "$(dirname "$0")/../common.sh"
require_programs setpriv
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" ""
printf 'id\n1\n' >rows.csv
prefix=() input=-
[ $UID != 0 ] || prefix=(setpriv --bounding-set -dac_override)
[ -z "${CONTROL:-}" ] || input=rows.csv
chmod 555 a
cat rows.csv | "${prefix[@]}" "$binary" -C a import t $input --format csv
chmod 755 a
assert_one_of "$(query_rows a "SELECT id FROM t")" 1
