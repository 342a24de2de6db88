#!/usr/bin/env bash
# A parameter equals the same text in a column, also if it starts with a date and the comparison has a time as an alternative.
# CONTROL=1 uses text that does not start with a date.
. "$(dirname "$0")/../common.sh"
title="2027-01-01 standup"; [ -z "${CONTROL:-}" ] || title="daily standup"
create_local_database "CREATE TABLE notes (id INTEGER PRIMARY KEY, title TEXT, created_at TIMESTAMP)" \
  "INSERT INTO notes VALUES (1, '$title', '2027-01-01 20:00'), (2, NULL, '2027-01-02 01:00')"
start_serve a
outcome=$(execute_with_parameter "DELETE FROM notes WHERE coalesce(title, created_at) <> \$1" 0 "$title")
assert_one_of "$outcome: $(query_rows a "SELECT id FROM notes")" "ok: 1"
