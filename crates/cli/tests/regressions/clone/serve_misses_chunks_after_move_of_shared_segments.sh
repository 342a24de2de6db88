#!/usr/bin/env bash
# `serve` syncs after the `segments` directory of its shared store was moved while it was idle. CONTROL=1 moves nothing.
. "$(dirname "$0")/../common.sh"
render_insert() { echo "$(render_series 3000) INSERT INTO events SELECT $1 + i, hex(randomblob(40)) FROM series"; }
create_database "CREATE TABLE events (id INTEGER PRIMARY KEY, payload TEXT)" "$(render_insert 0)" origin
for clone in a b; do run_command . clone "$cluster_url/origin" $clone --store "$PWD/store"; done
start_serve a
psql -qXAt -c "$(render_insert 10000); SELECT anabranch_commit('edit')" -c "SELECT anabranch_sync()" >&2 || fail_setup "the first sync failed"
[ -n "${CONTROL:-}" ] || { cp -a store/segments moved && rm -r store/segments && ln -s "$PWD/moved" store/segments; }
push_sql b "$(render_insert 20000)"
for attempt in 1 2; do psql -qXAt -c "SELECT anabranch_sync()" >&2; done
assert_one_of "$(psql -qXAt -c "SELECT count(payload) FROM events")" 9000
