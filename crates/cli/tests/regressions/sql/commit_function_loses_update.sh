#!/usr/bin/env bash
# A transaction that calls anabranch_commit between a read and a write keeps its snapshot or fails: no update is lost.
export PYTHONPATH=$(realpath "$(dirname "$0")") PYTHONDONTWRITEBYTECODE=1
. "$(dirname "$0")/../common.sh"
require_programs python3
create_local_database "CREATE TABLE counters (id INTEGER PRIMARY KEY, n INTEGER)" "INSERT INTO counters VALUES (1, 0), (2, 0)"
start_serve a
outcome=$(python3 - "${CONTROL:-0}" <<'PYTHON'
import sys, wire_client
first, second = wire_client.Connection(), wire_client.Connection()
assert first.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ").sqlstate is None
counters = first.run_query("SELECT id, n FROM counters ORDER BY id").rows
assert second.run_query("UPDATE counters SET n = n + 100 WHERE id = 2").sqlstate is None
statements = []
for counter_id, value in counters:
    statements.append(f"UPDATE counters SET n = {int(value) + 1} WHERE id = {counter_id}")
    if sys.argv[1] != "1":
        statements.append(f"SELECT anabranch_commit('Increment counter {counter_id}')")
sqlstates = [first.run_query(sql).sqlstate for sql in statements + ["COMMIT"]]
print(next(filter(None, sqlstates), "committed"))
PYTHON
) || fail_setup "the client failed"
assert_one_of "$outcome: $(query_rows a "SELECT n FROM counters ORDER BY id")" "40001: 0;100"
