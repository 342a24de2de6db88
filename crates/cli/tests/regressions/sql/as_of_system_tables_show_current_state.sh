#!/usr/bin/env bash
# Promise (docs/sql.md, "Tables"): the version control tables "show the transaction's own snapshot".
# Under `--as-of HEAD~1`, anabranch_status has the root hash of the working set, and anabranch_log and anabranch_history list later commits.
# Cause: Connection::new (client/src/sql/connection.rs) gives register_system_tables the current workspace, not the revision's checkout.
# CONTROL=1 makes no later commit and reads HEAD.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'old')"
query="SELECT title, root_hash, (SELECT count(*) FROM anabranch_history('issues', 1)) FROM issues, anabranch_status"
expected=$(query_rows a "$query") revision=HEAD
[ -n "${CONTROL:-}" ] || { commit_sql a "UPDATE issues SET title = 'new'"; revision=HEAD~1; }
assert_one_of "$({ "$binary" -C a sql "$query" --as-of $revision --format csv || echo refused; } | tail -n 1)" "$expected"
