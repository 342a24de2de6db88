#!/usr/bin/env bash
# psycopg's executemany in autocommit mode fails with 08007 if commit_mode = sync has committed its rows but could not sync.
# CONTROL=1 runs it inside BEGIN.
. "$(dirname "$0")/../common.sh"
"${PYTHON:-python3}" -c "import psycopg" 2>/dev/null || { echo "requires psycopg; set PYTHON"; exit 77; }
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO issues VALUES (1, NULL), (2, NULL)" a b
push_sql b "UPDATE issues SET owner = 'bob' WHERE id = 1"
start_serve a
sqlstate=$("${PYTHON:-python3}" - <<'PYTHON'
import os, sys, psycopg
connection = psycopg.connect(autocommit=not os.environ.get("CONTROL"), options="-c commit_mode=sync")
try:
    connection.cursor().executemany("UPDATE issues SET owner = 'ada' WHERE id = %s", [(1,), (2,)])
    connection.commit()
except Exception as error:
    print(repr(error), file=sys.stderr)
    print(getattr(error, "sqlstate", None))
PYTHON
)
assert_one_of "$sqlstate: $(query_rows a "SELECT owner FROM issues")" "08007: ada;ada"
