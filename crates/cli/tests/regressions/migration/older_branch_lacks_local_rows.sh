#!/usr/bin/env bash
# On a branch of an older version that the clone never had, a local table has its rows, or the switch is refused.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY); CREATE LOCAL TABLE drafts (body TEXT PRIMARY KEY, size INTEGER);
  CREATE LOCAL TABLE costs (id INTEGER PRIMARY KEY, amount INTEGER); INSERT INTO costs VALUES (1, 2)" "INSERT INTO issues VALUES (1)" a
for command in "switch -c topic" push "switch main"; do run_command a $command; done
# The trigger is that the migration writes the rows of both tables.
updates="UPDATE drafts SET tag = upper(body); UPDATE costs SET amount = amount * 100"
publish_migration a "ALTER TABLE drafts ADD tag TEXT; $([ -n "${CONTROL:-}" ] || echo "$updates")"
for clone in b c; do run_command . clone "$cluster_url/a" $clone; done
run_command b sql "INSERT INTO drafts VALUES ('first', 1, 'red')"
assert_one_of "$(get_outcome b switch topic): $(query_rows b "SELECT * FROM drafts, costs")" "ok: first,1,1,2"
run_command c sql "INSERT INTO costs VALUES (2, 300)"
assert_one_of "$(get_outcome c switch topic): $(query_rows c "SELECT id FROM costs")" "ok: 1;2" "schema_version: 1;2"
