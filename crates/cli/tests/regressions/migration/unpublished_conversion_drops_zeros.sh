#!/usr/bin/env bash
# Until its file is published, a conversion fails for text with a leading zero, also if the row was pushed after the author applied it.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE addresses (id INTEGER PRIMARY KEY, postal_code TEXT)" "INSERT INTO addresses VALUES (1, '1234')" a b
push_row() { push_sql b "INSERT INTO addresses VALUES (2, '01234')"; }
[ "${CONTROL:-0}" != 1 ] || { push_row; sync_clones a; }
if [ "$(try_migration a "ALTER TABLE addresses ALTER postal_code TYPE INTEGER")" = ok ]; then
  push_row
  try_command a push --upgrade
fi
assert_one_of "$(query_remote "SELECT postal_code FROM addresses WHERE id = 2")" 01234
