#!/usr/bin/env bash
# An unpublished type change fails for text with a leading zero, also after another clone of the store has prepared the same
# migration from a branch, which does not check such text.
. "$(dirname "$0")/../common.sh"
export ANABRANCH_DAEMON=off
# A store keeps the run of a database with at least 5,000 rows.
create_database "CREATE TABLE addresses (id INTEGER PRIMARY KEY, postal_code TEXT)" \
  "$(render_series 5000) INSERT INTO addresses SELECT i, iif(i = 1, '01234', i) FROM series" publisher
for clone in a neighbor; do run_command . clone "$cluster_url/publisher" $clone --store store; done
run_command publisher switch -c trial
push_sql publisher "UPDATE addresses SET postal_code = '1234' WHERE id = 1"
publish_migration publisher "ALTER TABLE addresses ALTER postal_code TYPE INTEGER"
[ -n "${CONTROL:-}" ] || run_command neighbor migrate --from-branch origin/trial --prepare
try_command a migrate --from publisher.migrations
assert_query_result "SELECT postal_code FROM addresses WHERE id = 1" 01234
