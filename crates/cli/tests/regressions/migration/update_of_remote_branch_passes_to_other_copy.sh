#!/usr/bin/env bash
# A remote branch has a commit that made the migration select another row for a key, and then updates of that copy. If main has retired
# that commit's version, each update conflicts there. A branch that starts after the retirement has no conflict.
. "$(dirname "$0")/../common.sh"

# merge_branch NAME: prints the outcome of delivering that remote branch to main.
merge_branch() {
  local outcome=$(get_outcome a merge "origin/$1")
  [ "$outcome" != schema_version ] || outcome=$(get_outcome a merge "origin/$1")
  if [ "$outcome" = ok ]; then get_outcome a sync; else echo "$outcome"; fi
}

create_database "CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER, body TEXT)" \
  "INSERT INTO comments VALUES (1, 1, 'first'), (2, 1, 'second')" a b
run_command b switch -c task
commit_sql b "UPDATE comments SET issue = 2 WHERE id = 2"
publish_migration a "CREATE TABLE newest (issue INTEGER PRIMARY KEY, body TEXT, is_read INTEGER, is_pinned INTEGER);
  INSERT INTO newest SELECT issue, body, 0, 0 FROM comments c
  WHERE NOT EXISTS (SELECT 1 FROM comments later WHERE later.issue = c.issue AND later.id > c.id)"
run_command b migrate --from-branch origin/main
run_command b push --upgrade
run_command a remote retire-version 1 --force
sync_clones a
query="SELECT body FROM newest WHERE is_read OR is_pinned"
# The second merge finds the graft in the log.
for column in is_read is_pinned; do
  push_sql b "UPDATE newest SET $column = 1 WHERE body = 'first'"
  assert_one_of "$(merge_branch task): $(query_remote "$query")" "conflict: "
  run_command a sync --on-conflict theirs
done
run_command . clone "$cluster_url/a" c
run_command c switch -c later
run_command c push
push_sql c "INSERT INTO comments VALUES (3, 3, 'third')"
push_sql c "UPDATE newest SET is_read = 1"
assert_one_of "$(merge_branch later): $(query_remote "$query")" "ok: second"
