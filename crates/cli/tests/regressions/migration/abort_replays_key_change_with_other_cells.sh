#!/usr/bin/env bash
# `migrate abort` replays a commit that gives a key to another row only if every cell follows its row, and otherwise keeps it on its branch.
# That holds for listed and for bulk writes.
. "$(dirname "$0")/../common.sh"
# assert_abort ROW_COUNT MIGRATION SQL EXPECTED: EXPECTED has the number of replayed commits and the first rows.
assert_abort() {
  local clone=clone$((++clone_count)) replayed_count
  create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT, b TEXT)" \
    "$(render_series "$1") INSERT INTO t SELECT i, 'a' || i, 'b' || i FROM series" $clone
  apply_migration $clone "$2"
  commit_sql $clone "$3"
  local rows=$(query_rows $clone "SELECT id, b FROM t LIMIT 2")
  replayed_count=$("$binary" --json -C $clone migrate abort | jq '.error.message // (.replayed_commits | length)')
  assert_one_of "$replayed_count: $(query_rows $clone "SELECT * FROM t LIMIT 2")" "$4"
  [ "$replayed_count" = 0 ] || return 0
  run_command $clone migrate --from $clone.migrations
  run_command $clone merge aborted-migration-2
  assert_one_of "$(query_rows $clone "SELECT id, b FROM t LIMIT 2")" "$rows"
}
require_programs jq
clone_count=0
for count in 2 12000; do
  exchange="UPDATE t SET id = $count + 1 - id" move="UPDATE t SET id = id + 100000" reinsert="DELETE FROM t; $(render_series $count) INSERT INTO t (id, b) SELECT i, 'new' FROM series"
  for sql in "$exchange" "$move" "$reinsert"; do
    assert_abort $count "ALTER TABLE t DROP COLUMN a" "$sql" "0: 1,a1,b1;2,a2,b2"
    assert_abort $count "UPDATE t SET a = NULL" "$sql" "0: 1,a1,b1;2,a2,b2"
  done
  assert_abort $count "ALTER TABLE t ADD COLUMN c TEXT" "$exchange" "1: 1,a$count,b$count;2,a$((count - 1)),b$((count - 1))"
  assert_abort $count "ALTER TABLE t ADD COLUMN c TEXT" "$move" "1: 100001,a1,b1;100002,a2,b2"
  assert_abort $count "ALTER TABLE t ADD COLUMN c TEXT" "$reinsert" "1: 1,,new;2,,new"
  assert_abort $count "ALTER TABLE t DROP COLUMN a" "UPDATE t SET b = 'new'" "1: 1,a1,new;2,a2,new"
done
assert_abort 2 "ALTER TABLE t ADD COLUMN c TEXT; UPDATE t SET c = 'same'" "UPDATE t SET id = 3 - id" "0: 1,a1,b1;2,a2,b2"
