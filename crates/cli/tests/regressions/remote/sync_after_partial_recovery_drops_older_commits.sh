#!/usr/bin/env bash
# After a newer clone has recovered the end of a lost log, an ordinary commit and sync in the older clone keep the rest of it.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a
run_command . backup "$cluster_url/a" backup
start_serve a
write_commits 1 300 1 "INSERT INTO t VALUES ({index})"
run_command . clone "$cluster_url/a" newer
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"

run_command newer push --recover
# Clone a has the only copy of the first 44 commits. It continues its work; the control omits the sync.
commit_sql a "INSERT INTO t VALUES (301)"
[ -n "${CONTROL:-}" ] || try_command a sync
try_command a branch
try_command a push --recover
try_command a sync
assert_one_of "clone: $(query_rows a "SELECT count(*) FROM t"), remote: $(query_remote "SELECT count(*) FROM t")" "clone: 301, remote: 301"
