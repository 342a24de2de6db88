#!/usr/bin/env bash
# A Python `date` that reaches a TEXT column through coalesce() or CASE is stored as 2026-03-01, as a direct one is, or is refused.
# CONTROL=1 passes the date's text.
. "$(dirname "$0")/../common.sh"
"${PYTHON:-python3}" -c "import anabranch" 2>/dev/null || { echo "requires the package anabranch; set PYTHON"; exit 77; }
create_local_database "CREATE TABLE tasks (id INTEGER PRIMARY KEY, day TEXT)" "INSERT INTO tasks VALUES (1, '2026-01-01')"
"${PYTHON:-python3}" - <<'PYTHON' || fail_setup "the program failed"
import datetime, os, anabranch
day = datetime.date(2026, 3, 1)
try:
    with anabranch.connect("a") as database:
        database.execute("UPDATE tasks SET day = coalesce(?, day)", [str(day) if os.environ.get("CONTROL") else day])
except anabranch.Error as error:
    print(error)
PYTHON
assert_one_of "$(query_rows a "SELECT day FROM tasks")" 2026-03-01 2026-01-01
