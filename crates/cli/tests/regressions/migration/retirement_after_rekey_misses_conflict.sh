#!/usr/bin/env bash
# After a REKEY and an unforced retirement, a claim is still lost if unpulled commits wrote its column and restored the value.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO issues VALUES (1, NULL)" a b c
commit_sql c "UPDATE issues SET owner = 'cy'"
commit_sql c "UPDATE issues SET owner = NULL"
publish_migration a "ALTER TABLE issues REKEY uid FROM (id)"
sync_clones a
for clone in b c; do run_command $clone migrate; run_command $clone sync; done
[ -n "${CONTROL:-}" ] || run_command a remote retire-version 1
assert_one_of "$(try_claim b "UPDATE issues SET owner = 'bob' WHERE id = 1 AND owner IS NULL")" conflict
