#!/usr/bin/env bash
# A new clone reads the rows of any commit in its log, also if an ancestor is a bulk commit that was delivered after a migration.
# CONTROL=1 delivers the commits before the migration.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a b
commit_sql b "$(render_series 10500) INSERT INTO t SELECT i FROM series"
commit_sql b "INSERT INTO t VALUES (0)"
commit_id=$(get_head_id b)
push_sql a "INSERT INTO t VALUES (-1)"
[ -z "${CONTROL:-}" ] || run_command b sync
publish_migration a "ALTER TABLE t ADD COLUMN title TEXT"
run_command b sync --migrate

run_command . clone "$cluster_url/a" c
assert_one_of "$(get_outcome c sql "SELECT count(*) FROM t" --as-of "$commit_id")" ok
