#!/usr/bin/env bash
# A moved row that wins against an insert does not gain its counter.
# CONTROL=1 publishes a migration that keeps the keys.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT, stock INTEGER MERGE SUM)" "INSERT INTO items VALUES (1, 'nut', 10)" a b
commit_sql b "UPDATE items SET id = 2"
publish_migration a "UPDATE items SET $([ -n "${CONTROL:-}" ] && echo 'title = trim(title)' || echo 'id = id + 100')"
push_sql a "INSERT INTO items VALUES ($([ -n "${CONTROL:-}" ] && echo 2 || echo 102), 'bolt', 5)"
assert_one_of "$(deliver_commits b --on-conflict ours): $(query_remote "SELECT title, stock FROM items")" "ok: nut,10"
