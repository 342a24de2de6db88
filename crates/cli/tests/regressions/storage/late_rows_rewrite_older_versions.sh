#!/usr/bin/env bash
# An idle clone at an older version does not multiply the bytes that its store writes for the late rows of other hosts.
. "$(dirname "$0")/../common.sh"
require_idle_machine exclusive
measure_size() { du -sb "$1/segments" | cut -f 1; }
is_following() { "$binary" -C "$1" pull >&2 && "$binary" -C "$1" daemon status --json | jq -e '.branches[0]' >&2; }

create_database "CREATE TABLE events (id TEXT PRIMARY KEY, number INTEGER, status TEXT); CREATE INDEX by_status ON events (status, number)" \
  "$(render_series 200000) INSERT INTO events SELECT hex(randomblob(8)), i, 'open' FROM series" a
for index in {1..3}; do
  run_in_process run_command . clone "$cluster_url/a" writer$index --store writers
  run_in_process commit_sql writer$index "UPDATE events SET status = 'closed' WHERE number % 5000 = $index"
done
run_command . clone "$cluster_url/a" idle --store tested.store
run_command . clone "$cluster_url/a" tested --store tested.store
publish_migration a "ALTER TABLE events REKEY id FROM (number)"
publish_migration a "ALTER TABLE events ADD COLUMN label TEXT; UPDATE events SET label = upper(status)"
for clone in writer{1..3}; do run_in_process run_command $clone migrate; done
run_command tested migrate
run_command tested pull
[ -z "${CONTROL:-}" ] || { run_command idle migrate; run_command idle pull; }
run_command . clone "$cluster_url/a" baseline --store baseline.store
for clone in tested baseline; do run_command $clone gc; wait_until 10 is_following $clone || fail_setup "no daemon follows for $clone"; done
# The first write after `gc` creates a segment, whose empty index grows with the store. That must not count as rows.
run_in_process push_sql a "UPDATE events SET status = 'closed' WHERE number = 4"
for clone in tested baseline; do run_command $clone pull; done
sleep 5
tested_bytes=$(measure_size tested.store) baseline_bytes=$(measure_size baseline.store)
for clone in writer{1..3}; do run_in_process run_command $clone push; sleep 4; done
assert_ratio "bytes of the store with the idle clone / bytes of the other store" \
  $(($(measure_size tested.store) - tested_bytes)) $(($(measure_size baseline.store) - baseline_bytes)) 1.5
