#!/usr/bin/env bash
# A late commit is a `migration` conflict if a migration drops a row because of it. An acceptance covers only the writes that the clone
# had, and a recovered commit conflicts with writes that were made after the restore.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, state TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue_id INTEGER REFERENCES issues (id) ON DELETE CASCADE)" \
  "INSERT INTO issues VALUES (1, 'open')" a closer commenter
commit_sql closer "UPDATE issues SET state = 'closed'"
commit_sql commenter "INSERT INTO comments VALUES (7, 1)"
publish_migration a "DELETE FROM issues WHERE state = 'closed'"
run_command closer migrate
run_command commenter migrate
run_command . backup "$cluster_url/a" backup
recovering_clone=closer other_clone=commenter
[ "${VARIANT:-}" != child ] || recovering_clone=commenter other_clone=closer
# With CONTROL=1 the clone does not pull the entry of its push, so the same commits are recovered without its header.
run_command $recovering_clone pull --on-conflict ours
run_command $recovering_clone push
[ -n "${CONTROL:-}" ] || run_command $recovering_clone pull

run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
run_command $other_clone sync --on-conflict ours
outcome=$(get_outcome $recovering_clone push --recover)
[ "$outcome" = conflict ] || outcome="$outcome, comments: $(query_remote "SELECT count(*) FROM comments")"
assert_one_of "$outcome" conflict "ok, comments: 1"
