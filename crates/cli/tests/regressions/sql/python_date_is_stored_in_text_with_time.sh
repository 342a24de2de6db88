#!/usr/bin/env bash
# A Python `date` in a TEXT column is stored as 2026-03-01, as with sqlite3 and through `serve`, or is refused. An upsert then finds that day's row.
# CONTROL=1 passes the date's text.
. "$(dirname "$0")/../common.sh"
"${PYTHON:-python3}" -c "import anabranch" 2>/dev/null || { echo "requires the package anabranch; set PYTHON"; exit 77; }
create_local_database "CREATE TABLE totals (day TEXT PRIMARY KEY, n INTEGER)" "INSERT INTO totals VALUES ('2026-03-01', 1)"
"${PYTHON:-python3}" - <<'PYTHON' || fail_setup "the program failed"
import datetime, os, anabranch
day = datetime.date(2026, 3, 1)
try:
    with anabranch.connect("a") as database:
        database.execute("INSERT INTO totals VALUES (?, 1) ON CONFLICT (day) DO UPDATE SET n = n + 1", [str(day) if os.environ.get("CONTROL") else day])
except anabranch.Error as error:
    print(error)
PYTHON
assert_one_of "$(query_rows a "SELECT * FROM totals")" "2026-03-01,2" "2026-03-01,1"
