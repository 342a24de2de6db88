#!/usr/bin/env bash
# After a forced retirement, a lazy clone without a cache keeps and prints its bulk writes, also uncommitted ones and those that a pull has merged.
. "$(dirname "$0")/../common.sh"
require_idle_machine
initialize_cluster 1; set_node_limit root_retention_seconds 1; start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); CREATE INDEX t_v ON t (v)" \
  "$(render_series 40000) INSERT INTO t SELECT i, hex(randomblob(30)) FROM series" a
push_sql a "UPDATE t SET v = 'second' WHERE id % 10 = 2"
# With an unrestricted token, the chunks stay readable until the node's next garbage collection.
admin_token=$ANABRANCH_TOKEN ANABRANCH_TOKEN=$("$binary" -C a token create --role write --database a --json | jq -r .token)
export ANABRANCH_DAEMON=off
clones="committed uncommitted stashed"
for clone in $clones; do
  run_command . clone "$cluster_url/a" $clone --lazy --ephemeral
  run_command $clone sql "UPDATE t SET v = 'mine' WHERE id > 25000"
done
run_command committed commit -m edit
push_sql a "UPDATE t SET v = 'third' WHERE id % 100 = 3 AND id < 25000"
run_command committed pull
run_command stashed pull
ANABRANCH_TOKEN=$admin_token publish_migration a "UPDATE t SET v = v || 'x'"
ANABRANCH_TOKEN=$admin_token run_command a remote retire-version 1 --force
sleep 6
results=
for clone in $clones; do
  run_command $clone gc
  rm -rf $clone/.anabranch/cache
  results+="[$(get_outcome $clone sync --migrate) $(get_outcome $clone sync --migrate) $("$binary" -C $clone show retired-version-1 | grep -c mine)]"
done
expected="[schema_version ok 15000]"
assert_one_of "$results" "$expected$expected$expected"
