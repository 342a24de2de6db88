#!/usr/bin/env bash
# A key update of one row does not make a push read another parent's unseen writes once for each new child.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE projects (id TEXT PRIMARY KEY, event_count INTEGER MERGE SUM);
  CREATE TABLE events (id INTEGER PRIMARY KEY, project TEXT REFERENCES projects)" "INSERT INTO projects VALUES ('web', 0), ('other', 0)" a b
commit_sql b "$(render_series 900) INSERT INTO events SELECT i, 'web' FROM series"
for ((index = 0; index < ${COMMIT_COUNT:-10000}; index++)); do
  echo "UPDATE projects SET event_count = event_count + 1 WHERE id = 'web'; SELECT anabranch_commit('count');"
done >increments.sql
run_command a sql -f increments.sql
[ -n "${CONTROL:-}" ] || commit_sql a "UPDATE projects SET id = 'renamed' WHERE id = 'other'"
sync_clones a
idle_stall_factor=0
assert_prepared_push short 1000 run_command b push
