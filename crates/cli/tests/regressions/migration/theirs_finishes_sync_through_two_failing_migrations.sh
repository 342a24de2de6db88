#!/usr/bin/env bash
# `sync --migrate --on-conflict theirs` passes two migrations that each fail on many of the clone's writes, beside a plain conflict. It lists
# each discarded write, and delivers the others. `ours` cannot win there, so it stops and keeps the clone's rows.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, owner TEXT)" "INSERT INTO issues VALUES (1, 'first', 'ada')" a b
commit_sql b "UPDATE issues SET title = 'from b' WHERE id = 1"
commit_sql b "$(render_series 1500) INSERT INTO issues SELECT 10 + i, NULL, 'bob' FROM series"
commit_sql b "INSERT INTO issues VALUES (2, 'no owner', NULL), (3, 'complete', 'bob')"
push_sql a "UPDATE issues SET title = 'from a' WHERE id = 1"
publish_migration a "ALTER TABLE issues ALTER COLUMN title SET NOT NULL"
publish_migration a "ALTER TABLE issues ALTER COLUMN owner SET NOT NULL"
cp -a b c
assert_one_of "$(get_outcome c sync --migrate --on-conflict ours): $(query_rows c "SELECT count(*) FROM issues")" "conflict: 1503"
discarded_count=$("$binary" -C b sync --migrate --on-conflict theirs --json | jq '.error.message // (.discarded_writes | length)')
assert_one_of "$discarded_count: $(query_remote "SELECT id, title FROM issues")" "1502: 1,from a;3,complete"
