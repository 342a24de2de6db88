#!/usr/bin/env bash
# The queries of one pipeline read one snapshot in every commit mode.
# CONTROL=1 uses commit_mode = sync.
. "$(dirname "$0")/../common.sh"
"${PYTHON:-python3}" -c "import psycopg" 2>/dev/null || { echo "requires the package psycopg; set PYTHON"; exit 77; }
create_database "CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER)" "INSERT INTO accounts VALUES (1, 100), (2, 0)" a
start_serve a
mode=remote
[ -z "${CONTROL:-}" ] || mode=sync
total=$(PGOPTIONS="-c commit_mode=$mode" "${PYTHON:-python3}" - <<'PYTHON'
import psycopg
reader, writer = psycopg.connect(autocommit=True), psycopg.connect(autocommit=True)
with reader.pipeline():
    [first] = reader.execute("SELECT balance FROM accounts WHERE id = 1").fetchone()
    writer.execute("UPDATE accounts SET balance = 100 - balance")
    [second] = reader.execute("SELECT balance FROM accounts WHERE id = 2").fetchone()
print(first + second)
PYTHON
) || fail_setup "the program failed"
assert_one_of "$total" 100
