#!/usr/bin/env bash
# close() in the Python package discards the open transaction and releases the clone's lock, also while the program holds an earlier error.
# CONTROL=1 does not keep the error.
. "$(dirname "$0")/../common.sh"
"${PYTHON:-python3}" -c "import anabranch" 2>/dev/null || { echo "requires the package anabranch; set PYTHON"; exit 77; }
require_programs strace
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" "INSERT INTO issues VALUES (1)"
"${PYTHON:-python3}" - <<'PYTHON' &
import os, pathlib, time, anabranch
database = anabranch.connect("a")
try:
    database.executescript("INSERT INTO issues VALUES (1)")
except anabranch.ConstraintError as error:
    last_error = None if os.environ.get("CONTROL") else error
database.execute("SELECT * FROM issues FOR UPDATE")
database.close()
pathlib.Path("is_closed").touch()
time.sleep(600)
PYTHON
wait_until 30 test -e is_closed || fail_setup "the program did not close its connection"
assert_one_of "$(try_without_waiting a sql "INSERT INTO issues VALUES (2)")" ok
