#!/usr/bin/env bash
# A new lazy clone whose token has --database reads the history of a row that a bulk commit inserted.
# Promise: `log` works as in a full clone, and `root_expired` means that the remote has discarded the root.
# Cause: the row history fetched chunks by their hashes alone, which such a token may not do.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" \
  "$(render_series 20000) INSERT INTO t SELECT i, printf('%0100d', i) FROM series" a
[ -n "${CONTROL:-}" ] || ANABRANCH_TOKEN=$("$binary" -C a token create --role write --database a --json | jq -r .token)
run_command . clone "$cluster_url/a" b --lazy
assert_one_of "$("$binary" --json -C b log -- t 3005 | jq -r '.error.code // .commits[0].change.after.id')" 3005
