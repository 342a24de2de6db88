#!/usr/bin/env bash
# A confirmed write survives if a Python process that holds the clone's lock forks a child, which uses no connection and exits.
# CONTROL=1 leaves out the fork.
. "$(dirname "$0")/../common.sh"
"${PYTHON:-python3}" -c "import anabranch" 2>/dev/null || { echo "requires the package anabranch; set PYTHON"; exit 77; }
require_programs strace
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO issues VALUES (1, NULL)"
cat >parent.py <<'PYTHON'
import os, pathlib, sys, time, anabranch
database = anabranch.connect("a")
database.execute("BEGIN")
database.execute("SELECT owner FROM issues WHERE id = 1 FOR UPDATE")
database.execute("UPDATE issues SET owner = 'ada' WHERE id = 1")
if not os.environ.get("CONTROL"):
    if os.fork() == 0:
        sys.exit(0)
    os.wait()
pathlib.Path("transaction_is_open").touch()
while not os.path.exists("may_commit"):
    time.sleep(0.05)
database.commit()
PYTHON
"${PYTHON:-python3}" parent.py &
parent_id=$!
wait_until 30 test -e transaction_is_open || fail_setup "the transaction did not begin"
INSERT="INSERT INTO issues VALUES (2, 'bob')"
outcome=$(try_without_waiting a sql "$INSERT" --commit edit)
echo "the insert beside the transaction: $outcome"
touch may_commit
wait $parent_id && expected="1,ada;2,bob" || expected="1,;2,bob"
[ "$outcome" = ok ] || commit_sql a "$INSERT"
assert_query_result "SELECT * FROM issues" "$expected"
