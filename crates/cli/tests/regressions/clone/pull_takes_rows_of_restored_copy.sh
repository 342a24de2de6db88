#!/usr/bin/env bash
# A pull gives the rows of its own remote, while a clone of a restored copy of that database pulls into the same store.
script_directory=$(dirname "$(realpath "$0")")
. "$(dirname "$0")/../common.sh"
require_idle_machine
require_programs python3
create_database "CREATE TABLE t (name TEXT PRIMARY KEY)" "INSERT INTO t VALUES ('common')" a
run_command . backup "$cluster_url/a" backup
run_command . restore backup "$cluster_url/staging"
run_command . clone "$cluster_url/staging" staging_writer

proxy_port=$((base_port + 7))
python3 "$script_directory/../support/delay_proxy.py" $proxy_port $((base_port + 1)) 0.3 &>proxy.log &
wait_until 10 test -e proxy_ready || fail_setup "the proxy does not listen after 10 s: $(<proxy.log)"

# The control gives the two readers separate stores.
run_command . clone "anabranch://127.0.0.1:$proxy_port/a" reader --store store
run_command . clone "$cluster_url/staging" staging_reader --store "store${CONTROL:-}"
push_sql a "INSERT INTO t VALUES ('production')"
push_sql staging_writer "INSERT INTO t VALUES ('staging')"

# The two pulls overlap, because the first one has a round trip of 300 ms.
printf main >delay_pattern
get_outcome reader pull >pull_outcome &
pull_process_id=$!
until [ ! -e delay_pattern ] || [ -s pull_outcome ]; do sleep 0.005; done
run_command staging_reader pull
wait $pull_process_id
assert_one_of "$(<pull_outcome): $(query_rows reader "SELECT name FROM t ORDER BY name")" "ok: common;production"
