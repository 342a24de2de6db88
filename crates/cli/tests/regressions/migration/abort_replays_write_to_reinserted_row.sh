#!/usr/bin/env bash
# If `migrate abort` skips a commit that deletes a row and inserts another under its key, it also skips the later updates and children of the new row.
. "$(dirname "$0")/../common.sh"
index=0
for count in 1 12000; do
  for sql in "UPDATE users SET is_admin = 1 WHERE id = 1" "INSERT INTO grants (id, user) VALUES (1, 1)" "INSERT INTO grants (id, login) VALUES (1, 'login 1')"; do
    clone=clone$((++index))
    create_local_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE, name TEXT, is_admin INTEGER);
      CREATE TABLE grants (id INTEGER PRIMARY KEY, user INTEGER REFERENCES users, login TEXT REFERENCES users (login))" \
      "$(render_series $count) INSERT INTO users SELECT i, 'login ' || i, 'Ann', NULL FROM series" $clone
    apply_migration $clone "ALTER TABLE users ADD COLUMN email TEXT"
    commit_sql $clone "DELETE FROM users; $(render_series $count) INSERT INTO users SELECT i, 'login ' || i, 'Bob', NULL, 'bob' FROM series"
    commit_sql $clone "$sql"
    query="SELECT name FROM users WHERE is_admin UNION ALL SELECT name FROM grants JOIN users ON user = users.id OR grants.login = users.login"
    assert_one_of "$(get_outcome $clone migrate abort): $(query_rows $clone "$query")" "ok: "
    run_command $clone migrate --from $clone.migrations
    assert_one_of "$(get_outcome $clone merge aborted-migration-2): $(query_rows $clone "$query")" "ok: Bob"
  done
done
