#!/usr/bin/env bash
# Promise (docs/merging.md, docs/sql.md): equal inserts merge. Only an INSERT that "computes its values from its own table" has read them.
# Two clones run the same idempotent insert of missing rows. Its values come from other tables or literals, and its own table occurs only in
# the anti-join or in NOT EXISTS. The second sync stops with a conflict between equal rows. Regression of 389c65c.
# Cause: list_derived_columns (sql/src/dml/plan.rs) uses find_clause_reads(Results), which was written for UPDATE. It adds the whole
# of a compound query, and every join condition once a result uses a FROM item other than the first.
# CONTROL=1 writes the same guard as NOT EXISTS in a simple SELECT.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE teams (id INTEGER PRIMARY KEY, role TEXT); CREATE TABLE users (id INTEGER PRIMARY KEY, team_id INTEGER);
  CREATE TABLE grants (user_id INTEGER PRIMARY KEY, role TEXT); CREATE TABLE labels (name TEXT PRIMARY KEY, color TEXT)" \
  "INSERT INTO teams VALUES (1, 'reader'); INSERT INTO users VALUES (1, 1)" a b c
guard="LEFT JOIN grants g ON g.user_id = u.id WHERE g.user_id IS NULL" separator="UNION ALL"
[ -z "${CONTROL:-}" ] || guard="WHERE NOT EXISTS (SELECT 1 FROM grants WHERE user_id = u.id)" separator="; INSERT INTO labels"
insert_grants="INSERT INTO grants SELECT u.id, t.role FROM users u JOIN teams t ON t.id = u.team_id $guard"
insert_labels="INSERT INTO labels SELECT 'bug', 'red' WHERE NOT EXISTS (SELECT 1 FROM labels WHERE name = 'bug')
  $separator SELECT 'task', 'blue' WHERE NOT EXISTS (SELECT 1 FROM labels WHERE name = 'task')"
for clone in a b; do ANABRANCH_AUTHOR=$clone commit_sql $clone "$insert_grants"; done
for clone in a c; do ANABRANCH_AUTHOR=$clone commit_sql $clone "$insert_labels"; done
sync_clones a
assert_one_of "$(get_outcome b sync), $(get_outcome c sync)" "ok, ok"
