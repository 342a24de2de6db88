#!/usr/bin/env bash
# After `migrate abort` replayed 72 MB in 40 commits, the kept branch can be merged and pushed with the same migration.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE t (id TEXT PRIMARY KEY, title TEXT, total INTEGER NOT NULL DEFAULT 0 MERGE SUM)" "INSERT INTO t VALUES ('1', 'x', 0)" a
apply_migration a "ALTER TABLE t ADD COLUMN note TEXT"
# CONTROL=1 keeps the originals and their retraction in one request.
for index in $(seq $((${CONTROL:-0} ? 12 : 40))); do
  commit_sql a "$(render_series 2000) INSERT INTO t (id, title, total) SELECT '$index-' || i, printf('%0900d', i), 1 FROM series"
done
commit_sql a "UPDATE t SET note = 'kept' WHERE id = '1'"
run_command a migrate abort
run_command a sync
run_command a migrate --from a.migrations --priority normal
run_command a merge aborted-migration-2
timeout 60 "$binary" -C a push --upgrade >&2
assert_one_of "exit status $?" "exit status 0"
