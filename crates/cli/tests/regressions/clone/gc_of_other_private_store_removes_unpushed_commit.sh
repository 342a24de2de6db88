#!/usr/bin/env bash
# `clone --store OTHER/.anabranch/store` is refused, or its collections keep the unpushed work of OTHER, also if OTHER has a `--store` itself.
# Promise: guarantees.md, "Garbage collection removes nothing that a clone ... needs"; data that cannot be replaced is never lost.
# Cause: register_complete_clone (client/src/storage/registration.rs) pins a clone in its own store only if it has no shared store. A private
# store has no pin and no mark, so StoreKind::require and require_visible_owner accept it, and the second clone's `gc` removes all of its
# chunks. The same commands are safe if OTHER has no `--store`, which is the control.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" "INSERT INTO t VALUES (0, 'x')" p
store_options=(--store store)
[ -z "${CONTROL:-}" ] || store_options=()
run_command . clone "$cluster_url/p" a "${store_options[@]}"
commit_sql a "$(render_series 5000) INSERT INTO t SELECT i, hex(randomblob(50)) FROM series"
! try_command . clone "$cluster_url/p" b --store a/.anabranch/store || try_command b gc
try_command a verify --repair
assert_one_of "$(query_rows a "SELECT count(v) FROM t")" 5001
