#!/usr/bin/env bash
# After a command with `--on-remote` is killed, either the next sync prints its result or the script has not run.
# An agent that follows the table of exit statuses therefore takes one issue.
. "$(dirname "$0")/../common.sh"
require_programs strace
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO issues VALUES (1, NULL), (2, NULL)" a
take=(sql "UPDATE issues SET owner = 'a' WHERE id = (SELECT min(id) FROM issues WHERE owner IS NULL) RETURNING id" --commit take --on-remote --json)
touch first.json
# The signal arrives at the first write to stdout, and that write has no effect. CONTROL=1 leaves it out.
[ -n "${CONTROL:-}" ] || fault=--inject=write:error=EINTR:signal=KILL
if ! strace --quiet=all --output=/dev/null --trace-path="$PWD/first.json" ${fault:-} "$binary" -C a "${take[@]}" >first.json; then
  "$binary" -C a sync --json >second.json || fail_setup "the sync failed"
  jq -e '.settled_scripts[0]' second.json || run_command a "${take[@]}"
fi
assert_one_of "$(query_remote "SELECT id FROM issues WHERE owner = 'a'")" 1
