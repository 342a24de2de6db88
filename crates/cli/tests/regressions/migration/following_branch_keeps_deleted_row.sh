#!/usr/bin/env bash
# A branch that follows main's type change of a key has its own rows afterwards, and none that it had only inherited.
. "$(dirname "$0")/../common.sh"
inherited_key=01234; [ -z "${CONTROL:-}" ] || inherited_key=1234
create_database "CREATE TABLE t (id TEXT PRIMARY KEY, note TEXT)" "INSERT INTO t VALUES ('1', 'kept'), ('$inherited_key', 'deleted')" a agent
run_command agent switch --create task
commit_sql agent "UPDATE t SET note = 'edited' WHERE id = '1'"
run_command agent push
push_sql a "DELETE FROM t WHERE id = '$inherited_key'"
publish_migration a "ALTER TABLE t ALTER id TYPE INTEGER"
run_command agent migrate --from-branch origin/main
run_command agent merge origin/main
outcome=$(get_outcome agent push --upgrade)
clone_outcome=$(get_outcome . clone "$cluster_url/a" new --branch task)
assert_one_of "$outcome $clone_outcome $(get_outcome agent sync): $(query_rows new "SELECT * FROM t") $(query_rows agent "SELECT * FROM t")" "ok ok ok: 1,edited 1,edited"
