#!/usr/bin/env bash
# A late commit passes through an acyclic recursive migration that an earlier release published, which splits 2.5 MB of comments into words.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
# The control has as many words in shorter comments.
comment_count=400 word_count=800
[ -z "${CONTROL:-}" ] || comment_count=4000 word_count=80
create_database "CREATE TABLE comments (id INTEGER PRIMARY KEY, body TEXT)" "$(render_series $comment_count)
  INSERT INTO comments SELECT i, replace(printf('%.${word_count}c', 'x'), 'x', 'wordxyz ') || '#' || i FROM series" a late
commit_sql late "INSERT INTO comments VALUES (9000, 'see #7')"
publish_migration a "CREATE TABLE mentions (comment_id INTEGER, word TEXT, PRIMARY KEY (comment_id, word));
WITH RECURSIVE words(id, word, rest) AS (
  SELECT id, '', body || ' ' FROM comments
  UNION ALL SELECT id, substr(rest, 1, instr(rest, ' ') - 1), substr(rest, instr(rest, ' ') + 1) FROM words WHERE rest <> '')
INSERT INTO mentions SELECT DISTINCT id, word FROM words WHERE word GLOB '#*';"
stop_nodes TERM 1

binary=$current_binary
start_cluster
assert_one_of "$(deliver_commits late): $(query_remote "SELECT word FROM mentions WHERE comment_id = 9000")" "ok: #7"
