#!/usr/bin/env bash
# A copy of a clone that starts after its last command has exited is usable, however long it takes.
# The background collection must keep the segments that the copy has listed. CONTROL=1 runs `gc` before the copy.
. "$(dirname "$0")/../common.sh"
require_programs pgrep tar
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v BLOB); CREATE LOCAL TABLE cache (id INTEGER PRIMARY KEY, v BLOB)" ""

has_no_collector() { ! pgrep -f -- "-C $(realpath a) gc --auto" >/dev/null; }

for index in {1..40}; do
  commit_sql a "INSERT INTO t VALUES ($index, randomblob(100000)); INSERT OR REPLACE INTO cache VALUES (1, randomblob(900000))"
  [ -z "${CONTROL:-}" ] || run_command a gc
  # This copy lists the files at once, and reads them only when the collector has ended.
  find a >files
  wait_until 100 has_no_collector || fail_setup "the collector has not ended after 100 s"
  mkdir copy && tar --create --no-recursion --ignore-failed-read --files-from files | tar --extract --directory copy
  outcome=$(get_outcome copy/a verify)
  [ "$outcome" = ok ] || break
  rm -rf copy
done
assert_one_of "$outcome" ok
