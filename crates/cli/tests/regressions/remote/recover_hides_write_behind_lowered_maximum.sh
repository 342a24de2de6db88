#!/usr/bin/env bash
# After both clones recover, a MERGE MAX cell has the last acknowledged value, or the second recovery conflicts.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE jobs (id TEXT PRIMARY KEY, priority INTEGER MERGE MAX, step INTEGER)" \
  "INSERT INTO jobs VALUES ('a', 0, 0), ('b', 0, 0)" a old
run_command . backup "$cluster_url/a" backup
push_sql old "UPDATE jobs SET priority = 100 WHERE id = 'a'"
run_command a sync
# Clone a does not recover, so its commits before the last 256 entries stay lost.
push_sql a "UPDATE jobs SET priority = 5 WHERE id = 'a'"
start_serve a
write_commits 1 "$([ -n "${CONTROL:-}" ] && echo 10 || echo 300)" 1 "UPDATE jobs SET step = {index} WHERE id = 'b'"
run_command . clone "$cluster_url/a" recent
push_sql recent "UPDATE jobs SET priority = 6 WHERE id = 'a'"
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
try_command old push --recover || fail_setup "the oldest clone did not recover"
outcome=$(get_outcome recent push --recover)
assert_one_of "$outcome: $(query_remote "SELECT priority FROM jobs WHERE id = 'a'")" "ok: 6" "conflict: 100"
