#!/usr/bin/env bash
# Every revision stays readable after `migrate abort`, also in a new clone after the kept branch was merged and pushed.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO t VALUES (1, 'old'), (2, 'old')" a
apply_migration a "ALTER TABLE t ADD COLUMN note TEXT"
# This commit fits version 1, so the abort replays it.
[ -n "${CONTROL:-}" ] || commit_sql a "UPDATE t SET title = 'new' WHERE id = 1"
commit_sql a "UPDATE t SET note = 'kept' WHERE id = 2"
run_command a migrate abort
diff_outcome=$(get_outcome a diff aborted-migration-2~1 aborted-migration-2)
run_command a migrate --from a.migrations
run_command a merge aborted-migration-2
run_command a push --upgrade
run_command . clone "$cluster_url/a" b
outcomes=$(for distance in 0 1 2; do get_outcome b sql "SELECT * FROM t" --as-of "HEAD~$distance"; done | sort -u | paste -sd ,)
assert_one_of "diff $diff_outcome, as-of $outcomes" "diff ok, as-of ok"
