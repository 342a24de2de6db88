#!/usr/bin/env bash
# A migration whose acyclic recursion splits 2.5 MB of comments into words is applied, as it is at f550863.
. "$(dirname "$0")/../common.sh"
# The control has as many words in shorter comments.
comment_count=400 word_count=800
[ -z "${CONTROL:-}" ] || comment_count=4000 word_count=80
create_local_database "CREATE TABLE comments (id INTEGER PRIMARY KEY, body TEXT)" "$(render_series $comment_count)
  INSERT INTO comments SELECT i, replace(printf('%.${word_count}c', 'x'), 'x', 'wordxyz ') || '#' || i FROM series"
outcome=$(try_migration a "CREATE TABLE mentions (comment_id INTEGER, word TEXT, PRIMARY KEY (comment_id, word));
WITH RECURSIVE words(id, word, rest) AS (
  SELECT id, '', body || ' ' FROM comments
  UNION ALL SELECT id, substr(rest, 1, instr(rest, ' ') - 1), substr(rest, instr(rest, ' ') + 1) FROM words WHERE rest <> '')
INSERT INTO mentions SELECT DISTINCT id, word FROM words WHERE word GLOB '#*';")
assert_one_of "$outcome: $(query_rows a "SELECT count(*) FROM mentions")" "ok: $comment_count"
