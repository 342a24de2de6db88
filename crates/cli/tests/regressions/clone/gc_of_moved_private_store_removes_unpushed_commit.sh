#!/usr/bin/env bash
# `clone --store MOVED` is refused, or its collections keep the unpushed work of the clone whose private store was moved to MOVED.
# Promise: guarantees.md, "Garbage collection removes nothing that a clone ... needs".
# Cause: require_shareable_store (client/src/storage/store_owners.rs) recognizes a private store by the state file beside it, and the store
# itself has no pin or mark. With CONTROL=1 the owner has no `--store`, so its moved store has a pin.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" "INSERT INTO t VALUES (0, 'x')" p
store_options=(--store store)
[ -z "${CONTROL:-}" ] || store_options=()
run_command . clone "$cluster_url/p" a "${store_options[@]}"
mv a/.anabranch/store moved_store
ln -s "$PWD/moved_store" a/.anabranch/store
commit_sql a "$(render_series 5000) INSERT INTO t SELECT i, hex(randomblob(50)) FROM series"
! try_command . clone "$cluster_url/p" b --store moved_store || try_command b gc
try_command a verify --repair
assert_one_of "$(query_rows a "SELECT count(v) FROM t")" 5001
