#!/usr/bin/env bash
# A store that follows the newest version writes about as many bytes for a late row as for an ordinary one.
. "$(dirname "$0")/../common.sh"
# measure_growth PREFIX: pushes the ten clones PREFIX*, and prints the bytes that the store `host` gains.
measure_growth() {
  local index size=$(du -sb host/segments | cut -f 1)
  for index in {1..10}; do run_in_process run_command "$1$index" push; run_command reader pull; done
  echo $(($(du -sb host/segments | cut -f 1) - size))
}
# commit_rows PREFIX: each of the ten clones PREFIX* updates 40 scattered events.
commit_rows() {
  for index in {1..10}; do
    run_in_process commit_sql "$1$index" "UPDATE events SET status = '$1' WHERE number % 5000 = $((RANDOM % 250 * 20 + index + $2))"
  done
}

create_database "CREATE TABLE events (id TEXT PRIMARY KEY, number INTEGER, status TEXT)" \
  "$(render_series 200000) INSERT INTO events SELECT hex(randomblob(8)), i, 'open' FROM series" a
for clone in {tested,ordinary}{1..10}; do run_in_process run_command . clone "$cluster_url/a" $clone --store writers; done
[ -n "${CONTROL:-}" ] || commit_rows tested 0
publish_migration a "ALTER TABLE events REKEY id FROM (number)"
for clone in {tested,ordinary}{1..10}; do run_in_process run_command $clone migrate; done
[ -z "${CONTROL:-}" ] || commit_rows tested 0
commit_rows ordinary 10
run_command . clone "$cluster_url/a" reader --store host
is_following() { "$binary" -C reader pull >&2 && "$binary" -C reader daemon status --json | jq -e '.branches[0]' >&2; }
wait_until 10 is_following || fail_setup "no fetch daemon follows the branch"
ordinary_bytes=$(measure_growth ordinary)
assert_ratio "bytes for 400 late rows / bytes for 400 ordinary rows" "$(measure_growth tested)" "$ordinary_bytes" 10
