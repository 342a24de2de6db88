#!/usr/bin/env bash
# An unpublished type change fails for text with a leading zero, also after `migrate --prepare`.
. "$(dirname "$0")/../common.sh"
# A store keeps the run of a database with at least 5,000 rows.
create_local_database "CREATE TABLE addresses (id INTEGER PRIMARY KEY, postal_code TEXT)" \
  "$(render_series 5000) INSERT INTO addresses SELECT i, iif(i = 1, '01234', i) FROM series"
write_migration a "ALTER TABLE addresses ALTER postal_code TYPE INTEGER"
[ -n "${CONTROL:-}" ] || try_command a migrate --from a.migrations --prepare
try_command a migrate --from a.migrations
assert_query_result "SELECT postal_code FROM addresses WHERE id = 1" 01234
