#!/usr/bin/env bash
# A delete that wins against a late SET NULL does not remove its children twice from a migrated count.
# CONTROL=1 leaves out the late commit. VARIANT=plain leaves out the rekey, and also fails before 0d3bdba.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON DELETE SET NULL);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE, author INTEGER, body TEXT)" \
  "INSERT INTO users VALUES (1), (2); INSERT INTO issues VALUES (1, 1); INSERT INTO comments VALUES (1, 1, 2, 'text')" a b
[ -n "${CONTROL:-}" ] || commit_sql b "DELETE FROM users WHERE id = 1"
rekey="ALTER TABLE comments REKEY id FROM (body);"; [ "${VARIANT:-}" != plain ] || rekey=
publish_migration a "$rekey ALTER TABLE users ADD COLUMN comment_count INTEGER NOT NULL DEFAULT 0 MERGE SUM;
  UPDATE users SET comment_count = (SELECT count(*) FROM comments WHERE author = users.id)"
commit_sql a "DELETE FROM issues; UPDATE users SET comment_count = comment_count - 1 WHERE id = 2"
run_command b migrate
run_command b sync
assert_one_of "$(get_outcome a sync --on-conflict ours): $(query_rows a "SELECT comment_count FROM users WHERE id = 2")" "ok: 0" "conflict: 0"
