#!/usr/bin/env bash
# After a retirement, a local statement of a lazy clone reads its pushed commits. It also reads its unpushed work and the commits that it has missed.
. "$(dirname "$0")/../common.sh"
export ANABRANCH_DAEMON=off
schema="CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY, v TEXT)"
create_database "$schema" "INSERT INTO t VALUES (1, 'old'), (2, 'old'), (3, 'old')" a
run_command . clone "$cluster_url/a" unpushed --lazy --ephemeral
commit_sql unpushed "UPDATE t SET v = 'unpushed' WHERE id = 1"
push_sql a "UPDATE t SET v = 'new' WHERE id = 3"
publish_migration a "INSERT INTO notes SELECT * FROM t"
run_command a remote retire-version 1 --force
# A later statement changes the input, so only the clone's own rows have it.
create_database "$schema" "INSERT INTO t VALUES (1, 'old')" b
run_command . clone "$cluster_url/b" pushed --lazy --ephemeral
run_command pushed sql "UPDATE t SET v = 'pushed'" --commit claim --push --expect-rows 1
run_command b sync
publish_migration b "INSERT INTO notes SELECT * FROM t; UPDATE t SET v = 'later'"
run_command b remote retire-version 1
results=
for clone in unpushed pushed; do
  results+="[$(get_outcome $clone sync --migrate) $(get_outcome $clone sync --migrate): $(query_rows $clone "SELECT * FROM notes")]"
done
assert_one_of "$results" "[schema_version ok: 1,unpushed;2,old;3,new][ok ok: 1,pushed]"
