#!/usr/bin/env bash
# A large uncommitted change stays readable after a pull and a garbage collection.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT, state TEXT)" \
  "$(render_series 13000) INSERT INTO issues SELECT i, NULL, 'open' FROM series" publisher
run_in_process run_command . clone "$cluster_url/publisher" a --store store
run_in_process run_command a sql "UPDATE issues SET state = 'archived' WHERE id > 2000"
# Without a daemon, this fetch builds the trees, as a compaction does.
push_sql publisher "UPDATE issues SET owner = 'bob' WHERE id = 1"
run_in_process run_command a fetch
# CONTROL=1 runs no daemon, so the pull leaves no tail.
[ -z "${CONTROL:-}" ] || export ANABRANCH_DAEMON=off
[ -n "${CONTROL:-}" ] || run_command a daemon start
references=$(cat store/references/* | cksum)
has_advanced() { [ "$(cat store/references/* | cksum)" != "$references" ]; }
push_sql publisher "UPDATE issues SET owner = NULL WHERE id = 1"
[ -n "${CONTROL:-}" ] || wait_until 30 has_advanced || fail_setup "the daemon does not advance the mirror"
run_command a pull
run_command a gc
assert_query_result "SELECT state, count(*) FROM issues GROUP BY state" "archived,11000;open,2000"
