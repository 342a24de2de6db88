#!/usr/bin/env bash
# A late insert into a joined table that selects another row conflicts with a newer write, also if every copied cell reads that table.
# CONTROL=1 copies a cell that does not read the joined table.
. "$(dirname "$0")/../common.sh"
label="name || ' of ' || title"
[ -z "${CONTROL:-}" ] || label="name || ' of core'"
create_database "CREATE TABLE teams (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT, name TEXT, team INTEGER)" \
  "INSERT INTO teams VALUES (1, 'core'); INSERT INTO users VALUES (1, 'ann', 'Ann', 1), (2, 'ann', 'Cy', 2)" a b
commit_sql b "INSERT INTO teams VALUES (2, 'api')"
publish_migration a "CREATE TABLE accounts (login TEXT PRIMARY KEY, label TEXT, phone TEXT);
  INSERT INTO accounts (login, label) SELECT login, label FROM (SELECT login, $label AS label,
  row_number() OVER (PARTITION BY login ORDER BY title, users.id) AS number FROM users JOIN teams ON teams.id = team) WHERE number = 1"
push_sql a "UPDATE accounts SET phone = 'phone of Ann'"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT label, phone FROM accounts")" "conflict: Ann of core,phone of Ann"
