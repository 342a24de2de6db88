#!/usr/bin/env bash
# `ours` in a conflict about a child does not drop an acknowledged increment of its parent, whose key update it restores.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, views INTEGER NOT NULL DEFAULT 0 MERGE SUM);
  CREATE TABLE watches (issue INTEGER, watcher INTEGER REFERENCES users ON UPDATE CASCADE, PRIMARY KEY (issue, watcher))" \
  "INSERT INTO users VALUES (1, 0); INSERT INTO watches VALUES (3, 1)" a b
push_sql a "UPDATE users SET id = 6"
commit_sql b "UPDATE users SET views = views + 1"
run_command b sync --on-conflict ours
[ -z "${CONTROL:-}" ] || sync_clones a
commit_sql a "UPDATE watches SET issue = 4"
outcome=$(get_outcome a sync --on-conflict ours)
assert_one_of "$outcome: $(query_remote "SELECT views FROM users")" "ok: 1" "conflict: 1"
