#!/usr/bin/env bash
# A clone that lacks 1,000 commits from before a rekey migrates in at most twice the instructions if its commit conflicts with one of them.
# Cause: it cannot pull them, so the published result is propagated backward over all of them. CONTROL=1 has no conflict.
. "$(dirname "$0")/../common.sh"
require_programs valgrind
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE events (id INTEGER PRIMARY KEY, payload TEXT); CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" \
  "$(render_series 20000) INSERT INTO events SELECT i, 'event ' || i FROM series; INSERT INTO issues (id) VALUES (1), (2), (3)" a
for clone in current conflicting independent; do run_command . clone "$cluster_url/a" $clone --store store; done
commit_sql conflicting "UPDATE issues SET title = 'ours' WHERE id = $((1 + ${CONTROL:-0}))"
commit_sql independent "UPDATE issues SET title = 'ours' WHERE id = 3"
push_sql a "UPDATE issues SET title = 'theirs' WHERE id = 1"
start_serve a
write_commits 1 1000 100 "INSERT INTO events VALUES (20000 + {index}, 'new {index}')"
publish_migration a "ALTER TABLE events REKEY id"
run_command current migrate
sync_clones current
assert_ratio "instructions with a conflict / without one" "$(count_instructions conflicting migrate)" "$(count_instructions independent migrate)" 2
