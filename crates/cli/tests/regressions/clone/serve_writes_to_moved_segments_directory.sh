#!/usr/bin/env bash
# A commit that `serve` confirms is durable, also if the `segments` directory of the clone's store was moved while `serve` was idle.
# CONTROL=1 moves the whole store.
. "$(dirname "$0")/../common.sh"

insert_rows() {
  psql -qXAt -v ON_ERROR_STOP=1 -c "$(render_series 5000) INSERT INTO events SELECT $1 + i, hex(randomblob(40)) FROM series;
    SELECT anabranch_commit('edit')" >&2
}

create_local_database "CREATE TABLE events (id INTEGER PRIMARY KEY, payload TEXT)" ""
start_serve a
insert_rows 0 || fail_setup "the first insert failed"
directory=a/.anabranch/store/segments; [ -z "${CONTROL:-}" ] || directory=a/.anabranch/store
cp -a $directory moved && rm -r $directory && ln -s "$PWD/moved" $directory
expected_count=5000
! insert_rows 5000 || expected_count=10000
kill $!
wait $!
try_command a verify --repair
assert_one_of "$(query_rows a "SELECT count(payload) FROM events")" $expected_count
