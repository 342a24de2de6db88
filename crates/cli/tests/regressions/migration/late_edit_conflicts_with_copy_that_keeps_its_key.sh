#!/usr/bin/env bash
# A late edit that moves a row merges with a write to a copy of it whose key stays the same.
# CONTROL=1 leaves the title out of the content key.
. "$(dirname "$0")/../common.sh"
columns="name, title"
[ -z "${CONTROL:-}" ] || columns=name
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, name TEXT, title TEXT, note TEXT)" \
  "INSERT INTO issues VALUES ('a', 'a', 'old', 'old')" a b
commit_sql b "UPDATE issues SET title = 'new'"
publish_migration a "ALTER TABLE issues REKEY id FROM ($columns)"
publish_migration a "CREATE TABLE notes (name TEXT PRIMARY KEY, note TEXT);
  INSERT INTO notes SELECT name, note FROM issues; ALTER TABLE issues DROP COLUMN note"
push_sql a "UPDATE notes SET note = 'new'"
assert_one_of "$(deliver_commits b --on-conflict theirs): $(query_remote "SELECT title, note FROM issues, notes")" "ok: new,new"
