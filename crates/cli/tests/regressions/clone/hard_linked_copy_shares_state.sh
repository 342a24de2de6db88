#!/usr/bin/env bash
# A commit in a copy that `cp -al` made is refused, or stays out of the original and its pushes.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT)" "" a b
commit_sql b "INSERT INTO t VALUES (0, 'unpushed')"
cp "$([ -n "${CONTROL:-}" ] && echo -a || echo -al)" b copy
try_command copy sql "$(render_series 5000) INSERT INTO t SELECT i, hex(randomblob(50)) FROM series" --commit import
rm -r copy
try_command b verify --repair
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT count(*) FROM t")" "ok: 1"
