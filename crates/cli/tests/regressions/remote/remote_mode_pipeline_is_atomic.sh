#!/usr/bin/env bash
# With commit_mode = remote, a pipeline of several writes fails without an effect. A pipeline of one write, and writes that COMMIT separates, apply.
. "$(dirname "$0")/../common.sh"
"${PYTHON:-python3}" -c "import psycopg" 2>/dev/null || { echo "requires psycopg; set PYTHON"; exit 77; }
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" "INSERT INTO issues VALUES (3)" a
start_serve a
export PGOPTIONS="-c commit_mode=remote"
sqlstate=$("${PYTHON:-python3}" - <<'PYTHON'
import psycopg
cursor = psycopg.connect(autocommit=True).cursor()
try:
    cursor.executemany("INSERT INTO issues VALUES (%s)", [[1], [2], [3]])
except psycopg.Error as error:
    print(error.sqlstate)
cursor.executemany("INSERT INTO issues VALUES (%s)", [[4]])
PYTHON
) || fail_setup "the client failed"
psql -X -c "INSERT INTO issues VALUES (5); COMMIT; SET commit_message = 'six'; INSERT INTO issues VALUES (6); SELECT 1"
assert_one_of "$sqlstate: $(query_remote "SELECT id FROM issues")" "55000: 3;4;5;6"
