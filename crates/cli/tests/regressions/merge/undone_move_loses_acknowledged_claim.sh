#!/usr/bin/env bash
# A move that wins lists the acknowledged updates that lose to it. They stay discarded when the move is undone, and can be repeated.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, owner TEXT, views INTEGER NOT NULL DEFAULT 0 MERGE SUM)" \
  "INSERT INTO issues VALUES ('1', 'old', NULL, 0)" a late
commit_sql late "UPDATE issues SET title = 'late'"
publish_migration a "ALTER TABLE issues REKEY id FROM (title)"
push_sql a "UPDATE issues SET title = 'new'"
run_command . clone "$cluster_url/a" claimant
[ "$(try_claim claimant "UPDATE issues SET owner = 'ada' WHERE owner IS NULL")" = ok ] || fail_setup "the claim was not acknowledged"
commit_sql a "UPDATE issues SET views = views + 4"
run_command late migrate
require_discards late "issues owner;issues title" sync --on-conflict ours
require_discards a "issues 1 title" sync --on-conflict ours
push_sql a "UPDATE issues SET title = 'new', owner = 'ada'"
assert_one_of "$(query_remote "SELECT title, owner, views FROM issues")" new,ada,4
