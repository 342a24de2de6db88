#!/usr/bin/env bash
# Updates of different cells merge, also if a commit of more than 10,000 rows updates the primary key of another row.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, state TEXT)" \
  "$(render_series 12000) INSERT INTO issues SELECT i, 'title', 'open' FROM series" a b
key_update="UPDATE issues SET id = 99999 WHERE id = 1"; [ "${CONTROL:-0}" != 1 ] || key_update=
push_sql a "UPDATE issues SET state = 'done'; $key_update"
commit_sql b "UPDATE issues SET title = 'edited' WHERE id = 500"
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT state, count(*) FROM issues GROUP BY 1")" "ok: done,12000"
