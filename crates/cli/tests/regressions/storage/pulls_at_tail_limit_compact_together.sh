#!/usr/bin/env bash
# If several clones of a store pull at the tail's limit, here after 40 minutes without a daemon, one of them compacts.
. "$(dirname "$0")/../common.sh"
require_idle_machine
require_programs faketime strace
is_following() { "$binary" -C agent1 pull >&2 && "$binary" -C agent1 daemon status --json | jq -e '.branches[0]' >/dev/null; }
# Each read takes 1 ms, as on a cloud disk with a cold page cache.
pull_later() {
  run_in_process strace --follow-forks --seccomp-bpf --output="$1.reads" --trace=pread64 --inject=pread64:delay_enter=1000 \
    faketime --exclude-monotonic -f +41m "$binary" -C "$1" pull >&2 || fail_setup "the pull of $1 failed"
}

create_database "CREATE TABLE notes (id INTEGER PRIMARY KEY, count INTEGER, body TEXT)" \
  "$(render_series 400000) INSERT INTO notes SELECT i, 0, hex(randomblob(100)) FROM series" a
for clone in agent{1..6}; do run_command . clone "$cluster_url/a" $clone --store store; done
wait_until 10 is_following || fail_setup "no daemon follows the branch"
for index in 1 2; do push_sql a "UPDATE notes SET count = 1 WHERE id % 160 = $index * 79"; done
run_command agent1 pull
kill -KILL "$("$binary" -C agent1 daemon status --json | jq .process_id)"
push_sql a "UPDATE notes SET count = 2 WHERE id = 1"

for clone in agent{1..6}; do
  pull_later $clone &
  if [ -n "${CONTROL:-}" ]; then wait $!; else process_ids+=($!); fi
done
[ -n "${CONTROL:-}" ] || wait "${process_ids[@]}"
read_counts=$(for clone in agent{1..6}; do grep -c 'pread64(' $clone.reads; done)
echo "reads of each pull:" $read_counts
assert_one_of "$(awk '$1 > 2000' <<<"$read_counts" | wc -l) compactions" "1 compactions"
