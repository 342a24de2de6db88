#!/usr/bin/env bash
# Two clones with equal chain hashes have equal rows, also if their files spell a column in two ways.
# CONTROL=1 spells the column in one way.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, summary JSON)" "INSERT INTO issues VALUES (1, NULL)" a b
render_migration() {
  echo "CREATE TABLE owners ($1 INTEGER PRIMARY KEY); INSERT INTO owners VALUES (1);
    UPDATE issues SET summary = (SELECT row_to_json(owners) FROM owners WHERE ownerid = 1)"
}
[ -n "${CONTROL:-}" ] && column_name=ownerId || column_name=ownerid
cp -r a.migrations b.migrations
write_migration a "$(render_migration ownerId)"
write_migration b "$(render_migration $column_name)"
for clone in a b; do try_command $clone migrate --from $clone.migrations; done
query="SELECT schema_hash FROM anabranch_status"
[ "$(query_rows a "$query")" = "$(query_rows b "$query")" ] || exit 0
assert_one_of "$(query_rows b "SELECT summary FROM issues")" "$(query_rows a "SELECT summary FROM issues")"
