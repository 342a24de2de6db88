#!/usr/bin/env bash
# Two clones with equal rows and equal chain hashes have equal rows after a migration, or the migration is refused.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, summary JSON)" "INSERT INTO issues VALUES (1, NULL)" a b
render_migration() { echo "UPDATE issues SET summary = (SELECT row_to_json(r) FROM (SELECT issues.id AS $1) r)"; }
alias_name=issueid
[ -z "${CONTROL:-}" ] || alias_name=issueId
cp -r a.migrations b.migrations
write_migration a "$(render_migration issueId)"
write_migration b "$(render_migration $alias_name)"
for clone in a b; do try_command $clone migrate --from $clone.migrations; done
query="SELECT schema_hash FROM anabranch_status"
[ "$(query_rows a "$query")" = "$(query_rows b "$query")" ] || exit 0
query="SELECT summary, root_hash FROM issues, anabranch_status"
assert_one_of "$(query_rows b "$query")" "$(query_rows a "$query")"
