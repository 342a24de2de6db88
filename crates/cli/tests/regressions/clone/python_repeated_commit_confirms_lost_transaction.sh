#!/usr/bin/env bash
# A commit() that is repeated after an OperationalError, as programs for sqlite3 do, stores the transaction's rows or fails.
# CONTROL=1 runs the statement COMMIT instead.
. "$(dirname "$0")/../common.sh"
"${PYTHON:-python3}" -c "import anabranch" 2>/dev/null || { echo "requires the package anabranch; set PYTHON"; exit 77; }
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO issues VALUES (1, NULL)"
outcome=$("${PYTHON:-python3}" - <<'PYTHON'
import os, anabranch
database = anabranch.connect("a")
database.execute("UPDATE issues SET owner = 'ada'")
anabranch.connect("a", autocommit=True).execute("UPDATE issues SET owner = 'bob'")
for _ in range(2):
    try:
        database.execute("COMMIT") if os.environ.get("CONTROL") else database.commit()
        print("committed")
        break
    except anabranch.Error:
        pass
else:
    print("failed")
PYTHON
) || fail_setup "the program failed"
assert_one_of "$outcome: $(query_rows a "SELECT owner FROM issues")" "committed: ada" "failed: bob"
