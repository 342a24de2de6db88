#!/usr/bin/env bash
# `ours` does not discard the increments of a commit in which rows took each other's keys.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT, stock INTEGER MERGE SUM)" "INSERT INTO items VALUES (1, 'one', 10), (2, 'two', 20)" a b
push_sql a "UPDATE items SET id = id + 1${CONTROL:+0}, stock = stock + 5"
commit_sql b "UPDATE items SET title = 'second' WHERE id = 2"
try_command b sync --on-conflict ours
assert_one_of "$(query_remote "SELECT stock FROM items ORDER BY 1")" "15;25"
