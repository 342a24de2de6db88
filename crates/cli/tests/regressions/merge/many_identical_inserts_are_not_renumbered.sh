#!/usr/bin/env bash
# Promise (merging.md#rows-with-the-same-content-key): under KEEP, a sync keeps the identical rows that two clones have inserted.
# Cause: the commit that renumbers them must fit into one push. CONTROL=1 inserts a tenth of the rows.
. "$(dirname "$0")/../common.sh"
row_count=1000
[ -z "${CONTROL:-}" ] || row_count=100
create_database "CREATE TABLE events (id UUID, payload TEXT, CONTENT KEY id ON DUPLICATE KEEP)" "" a b
insert="$(render_series $row_count) INSERT INTO events (payload) SELECT printf('%080000d', i) FROM series"
push_sql a "$insert"
commit_sql b "$insert"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT count(*) FROM events")" "ok: $((2 * row_count))"
