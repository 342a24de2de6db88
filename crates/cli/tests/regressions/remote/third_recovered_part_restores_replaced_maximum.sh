#!/usr/bin/env bash
# If the last lost commit lowers a MERGE MAX cell and is recovered after both other parts, the cell has that value.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, priority INTEGER MERGE MAX); CREATE TABLE padding (id INTEGER PRIMARY KEY)" \
  "INSERT INTO t VALUES (1, 0)" a
run_command . backup "$cluster_url/a" backup
push_sql a "UPDATE t SET priority = 7"
start_serve a
write_commits 1 260 1 "INSERT INTO padding VALUES ({index})"
push_sql a "UPDATE t SET priority = 8"
for clone in b c; do run_command . clone "$cluster_url/a" $clone; done
push_sql c "UPDATE t SET priority = 4"
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"

# The control starts with the oldest clone.
for clone in $([ -n "${CONTROL:-}" ] && echo a b || echo b a); do
  try_command $clone push --recover || { try_command $clone resolve --theirs; try_command $clone push; }
done
try_command c push --recover || { try_command c resolve --ours; try_command c push; }
assert_one_of "$(query_remote "SELECT priority FROM t")" 4
