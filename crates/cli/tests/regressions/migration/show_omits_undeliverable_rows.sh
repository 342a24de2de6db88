#!/usr/bin/env bash
# `show COMMIT` prints the rows that a retirement made undeliverable, as the error's hint says, also if they were uncommitted during `migrate`.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" "INSERT INTO t VALUES (1, 'a')" a b
publish_migration a "UPDATE t SET v = upper(v)"
run_command b sql "INSERT INTO t VALUES (2, 'b')"
# The control commits before the migration.
[ -z "${CONTROL:-}" ] || run_command b commit -m edit
run_command b migrate
run_command b commit -m edit
run_command a remote retire-version 1 --force

# The documented recovery: print the rows of each commit that the error lists.
error=$("$binary" -C b sync 2>&1)
echo "$error"
commit_ids=$(grep -oE '\b[0-9a-f]{12,64}\b' <<<"$error") || fail_setup "the error of sync lists no commit"
shown_ids=$(for commit_id in $commit_ids; do "$binary" -C b show "$commit_id" --json; done | jq -r '.changes[]?.after.id' | sort -u | paste -sd ';')
run_command b sync
assert_one_of "remote: $(query_remote "SELECT id FROM t"), shown: $shown_ids" "remote: 1, shown: 2"
