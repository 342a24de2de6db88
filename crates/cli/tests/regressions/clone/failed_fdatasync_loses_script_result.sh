#!/usr/bin/env bash
# One `fdatasync` of `sql --on-remote` fails. The agent follows the manual: it runs `sync`, and repeats the command only if no
# result was printed. It then owns one issue, and knows which.
source "$(dirname "$0")/../common.sh"
require_programs strace
take="UPDATE issues SET owner = 'ada' WHERE id = (SELECT min(id) FROM issues WHERE owner IS NULL) RETURNING id"

for call_index in 1 2 3 4 5; do
  clone=clone$call_index
  create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO issues VALUES (1, NULL), (2, NULL)" $clone
  injection=(--inject=fdatasync:error=EIO:when=$call_index)
  [ -z "${CONTROL:-}" ] || injection=()
  output=$(strace --follow-forks --output=/dev/null --trace=fdatasync "${injection[@]}" "$binary" --json -C $clone sql "$take" --commit take --on-remote)
  output+=$("$binary" --json -C $clone sync)
  [[ $output == *'"rows"'* ]] || output+=$("$binary" --json -C $clone sql "$take" --commit take --on-remote)
  echo "fdatasync $call_index: $output"
  assert_one_of "owned: $(query_remote "SELECT id FROM issues WHERE owner = 'ada'" "$cluster_url/$clone")" "owned: 1"
done
