#!/usr/bin/env bash
# Two concurrent writes to a MERGE MAX cell merge by the rule after a complete recovery, if neither write was ever lost.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, priority INTEGER MERGE MAX); CREATE TABLE events (id INTEGER PRIMARY KEY)" \
  "INSERT INTO t VALUES (1, 0)" a offline
run_command . backup "$cluster_url/a" backup
commit_sql offline "UPDATE t SET priority = 9"
start_serve a
write_commits 1 300 1 "INSERT INTO events VALUES ({index})"
run_command . clone "$cluster_url/a" recent
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"

# With CONTROL=1 the older clone recovers first, so there is no graft.
[ -z "${CONTROL:-}" ] || run_command a push --recover
run_command recent push --recover
run_command a push --recover
run_command recent sync
push_sql recent "UPDATE t SET priority = 3"
outcome=$(get_outcome offline sync)
assert_one_of "$outcome: $(query_remote "SELECT priority FROM t")" "ok: 9"
