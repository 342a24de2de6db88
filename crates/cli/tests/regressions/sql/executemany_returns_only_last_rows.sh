#!/usr/bin/env bash
# Python's executemany with RETURNING gives the rows of all runs, or has no result, as in sqlite3. It does not give a silent subset.
# CONTROL=1 inserts both rows with one statement.
. "$(dirname "$0")/../common.sh"
"${PYTHON:-python3}" -c "import anabranch" 2>/dev/null || { echo "requires the Python package; set PYTHON"; exit 77; }
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" ""
rows=$("${PYTHON:-python3}" - <<'PYTHON'
import os, anabranch
database = anabranch.connect("a")
try:
    if os.environ.get("CONTROL"):
        print(database.execute("INSERT INTO issues VALUES (?), (?) RETURNING id", [1, 2]).fetchall())
    else:
        print(database.executemany("INSERT INTO issues VALUES (?) RETURNING id", [[1], [2]]).fetchall())
except anabranch.Error:
    print("refused")
PYTHON
)
assert_one_of "$rows" "[(1,), (2,)]" refused
