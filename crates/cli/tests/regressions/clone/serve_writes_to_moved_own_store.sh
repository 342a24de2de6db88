#!/usr/bin/env bash
# A commit that `serve` confirms is durable, also if the clone's own store was moved to another file system while `serve` was idle.
# CONTROL=1 starts a new `serve` after the move. SHARED=1 moves the private store of a clone that has a shared one.
. "$(dirname "$0")/../common.sh"

insert_rows() {
  psql -qXAt -v ON_ERROR_STOP=1 -c "$(render_series 5000) INSERT INTO events SELECT $1 + i, hex(randomblob(40)) FROM series;
    SELECT anabranch_commit('edit')" >&2
}

run_command . init a ${SHARED:+--store store}
apply_migration a "CREATE TABLE events (id INTEGER PRIMARY KEY, payload TEXT)"
start_serve a
insert_rows 0 || fail_setup "the first insert failed"

# These are the steps of `mv` between two file systems. docs/clones.md prescribes the link.
[ -z "${CONTROL:-}" ] || { kill $!; wait $!; }
cp -a a/.anabranch/store moved_store && rm -r a/.anabranch/store && ln -s "$PWD/moved_store" a/.anabranch/store
[ -z "${CONTROL:-}" ] || start_serve a

expected_count=5000
! insert_rows 5000 || expected_count=10000
kill $!
wait $!
try_command a verify --repair
assert_one_of "$(query_rows a "SELECT count(payload) FROM events")" $expected_count
