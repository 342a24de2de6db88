#!/usr/bin/env bash
# A resolution that undoes a move restores the acknowledged updates that lost to it, also those that its clone had not pulled.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, owner TEXT, views INTEGER NOT NULL DEFAULT 0 MERGE SUM)" \
  "INSERT INTO issues VALUES ('1', 'old', NULL, 0)" a late
commit_sql late "UPDATE issues SET title = 'late'"
publish_migration a "ALTER TABLE issues REKEY id FROM (title)"
push_sql a "UPDATE issues SET title = 'new'"
run_command . clone "$cluster_url/a" claimant
[ "$(try_claim claimant "UPDATE issues SET owner = 'ada' WHERE owner IS NULL")" = ok ] || fail_setup "the claim was not acknowledged"
[ -z "${CONTROL:-}" ] || run_command a sync
commit_sql a "UPDATE issues SET views = views + 4"
[ "$(deliver_commits late --on-conflict ours)" = ok ] || fail_setup "the move was not delivered"
assert_one_of "$(get_outcome a sync --on-conflict ours): $(query_remote "SELECT title, owner, views FROM issues")" "ok: new,ada,4" "conflict: late,,0"
