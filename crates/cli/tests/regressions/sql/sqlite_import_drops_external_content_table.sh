#!/usr/bin/env bash
# `import --sqlite` imports an ordinary table NAME_content that the FTS5 table NAME indexes, or names it in a notice.
. "$(dirname "$0")/../common.sh"
require_programs sqlite3
table=notes_content
[ "${CONTROL:-0}" != 1 ] || table=notes_source
sqlite3 notes.db "
  CREATE TABLE $table (id INTEGER PRIMARY KEY, body TEXT);
  INSERT INTO $table VALUES (1, 'Hello');
  CREATE VIRTUAL TABLE notes USING fts5 (body, content = '$table', content_rowid = 'id');
  INSERT INTO notes (notes) VALUES ('rebuild')" || fail_setup "sqlite3 cannot create an FTS5 table"
run_command . init a
output=$("$binary" -C a import --sqlite notes.db 2>&1)
echo "$output"
rows=$(query_rows a "SELECT body FROM $table")
[ "$rows" = Hello ] || { grep -q "$table" <<<"$output" && rows="named in the output" || rows="table $table is missing"; }
assert_one_of "$rows" Hello "named in the output"
