#!/usr/bin/env bash
# Under `ulimit -t`, a command that needs a fraction of the limit succeeds, also if it is forwarded.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" publisher
[ -z "${CONTROL:-}" ] || export ANABRANCH_NO_FORWARDING=1
outcomes=$(
  ulimit -t 2
  run_command . clone "$cluster_url/publisher" a --store store
  for index in {1..100}; do get_outcome a sql "$(render_series 400000) SELECT sum(i) FROM series" 2>/dev/null; done | sort -u | paste -sd ' '
)
assert_one_of "$outcomes" ok
