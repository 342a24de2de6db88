#!/usr/bin/env bash
# `merge before-recovery` copies the rows that main lacks or is refused; it does not report success without them.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a
run_command . backup "$cluster_url/a" backup
start_serve a
write_commits 1 300 1 "INSERT INTO t VALUES ({index})"
run_command . clone "$cluster_url/a" recent
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
run_command recent push --recover
# With CONTROL=1 an older clone recovers the earlier commits.
[ -z "${CONTROL:-}" ] || run_command a push --recover
run_command recent sync
if try_command recent merge before-recovery; then outcome=$(query_rows recent "SELECT count(*) FROM t"); else outcome=refused; fi
assert_one_of "$outcome" 300 refused
