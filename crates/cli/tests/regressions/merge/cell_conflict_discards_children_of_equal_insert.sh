#!/usr/bin/env bash
# Two clones insert an identical row and each gives it a child. A conflict between later updates of one cell decides only
# that cell: either policy finishes, and both children stay.
. "$(dirname "$0")/../common.sh"
schema="CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, owner TEXT);
  CREATE TABLE comments (id TEXT PRIMARY KEY, issue_id TEXT REFERENCES issues (id))"
insert="INSERT INTO issues VALUES ('build-42', 'Build 42 fails', NULL)"
results=
for policy in theirs ours; do
  first=first_$policy second=second_$policy
  # In the control the row is inserted once, before the clones diverge.
  create_database "$schema" "${CONTROL:+$insert}" $first $second
  for clone in $first $second; do
    [ -n "${CONTROL:-}" ] || commit_sql $clone "$insert"
    commit_sql $clone "INSERT INTO comments VALUES ('${clone%_*}', 'build-42')"
    commit_sql $clone "UPDATE issues SET owner = '${clone%_*}'"
  done
  run_command $first sync
  outcome=$(get_outcome $second sync --on-conflict $policy)
  results+="$policy $outcome: $(query_remote "SELECT owner, comments.id FROM issues, comments ORDER BY 2" "$cluster_url/$first") "
done
assert_one_of "$results" "theirs ok: first,first;first,second ours ok: second,first;second,second "
