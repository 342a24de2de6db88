#!/usr/bin/env bash
# After `rsync` has restored a store over newer files, a new clone of that store downloads what it lacks.
. "$(dirname "$0")/../common.sh"
require_programs rsync
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT)" \
  "$(render_series 5000) INSERT INTO t SELECT i, hex(randomblob(50)) FROM series" a
run_command . clone "$cluster_url/a" b --store store
rsync -a store/ backup/
publish_migration a "UPDATE t SET body = lower(body)"
push_sql a "UPDATE t SET body = hex(randomblob(50))"
run_command b migrate
run_command b sync
[ -z "${CONTROL:-}" ] || rm -r store
rsync -a backup/ store/
assert_one_of "$(get_outcome . clone "$cluster_url/a" c --store store): $(query_rows c "SELECT sum(length(body)) FROM t")" "ok: 500000"
