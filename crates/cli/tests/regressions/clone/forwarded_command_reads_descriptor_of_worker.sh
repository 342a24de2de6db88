#!/usr/bin/env bash
# A command that gets its credentials file on a descriptor works beside a fetch daemon, as it does without one.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" publisher
printf '[[remote]]\nurl = "%s"\ntoken = "%s"\n' "$cluster_url" "$ANABRANCH_TOKEN" >credentials.toml
unset ANABRANCH_TOKEN
export ANABRANCH_CREDENTIALS=/dev/stdin
[ -z "${CONTROL:-}" ] || export ANABRANCH_NO_FORWARDING=1
run_command . clone "$cluster_url/publisher" a --store store <credentials.toml
# The first commands can precede the start of the workers.
outcomes=$(for index in {1..40}; do get_outcome a sync <credentials.toml; sleep 0.05; done 2>log | sort -u | paste -sd ' ')
tail -n 1 log
assert_one_of "$outcomes" ok
