#!/usr/bin/env bash
# As in SQLite, two transactions that start with BEGIN IMMEDIATE run one after the other, so only one passes a check of a limit.
# A refusal of the statement, or of the second COMMIT, is right too.
# CONTROL=1 uses BEGIN ISOLATION LEVEL SERIALIZABLE.
. "$(dirname "$0")/../common.sh"
"${PYTHON:-python3}" -c "import anabranch" 2>/dev/null || { echo "requires the package anabranch; set PYTHON"; exit 77; }
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO issues VALUES (1, NULL), (2, NULL)"
"${PYTHON:-python3}" - <<'PYTHON' || fail_setup "the program failed"
import os, threading, anabranch
begin = "BEGIN ISOLATION LEVEL SERIALIZABLE" if os.environ.get("CONTROL") else "BEGIN IMMEDIATE"
anabranch.connect("a").close()
barrier = threading.Barrier(2)

def take_issue(issue_id):
    database = anabranch.connect("a")
    try:
        database.execute(begin)
        [(owned_count,)] = database.execute("SELECT count(*) FROM issues WHERE owner = 'ada'")
        try:
            barrier.wait(timeout=3)
        except threading.BrokenBarrierError:
            pass  # The other transaction waits for the lock.
        if owned_count == 0:
            database.execute("UPDATE issues SET owner = 'ada' WHERE id = ?", [issue_id])
        database.commit()
    except anabranch.Error as error:
        print(error)

threads = [threading.Thread(target=take_issue, args=[issue_id]) for issue_id in (1, 2)]
[thread.start() for thread in threads]
[thread.join() for thread in threads]
PYTHON
assert_one_of "$(query_rows a "SELECT count(*) FROM issues WHERE owner = 'ada'")" 1 0
