#!/usr/bin/env bash
# A collection in a copy of a clone keeps the original's unpushed commits, also if its store was moved with a symbolic link left behind.
# Promise: guarantees.md, "Garbage collection removes nothing that a clone ... needs". clones.md allows both the move and the copy.
# Cause: `cp -a` copies the link, so both clones take one store as their own. Its only pin, `clone.path`, holds `../state`, which
# resolve_path_pin (store/src/disk/pins.rs) resolves lexically to the collector's own state file. The other clone has no root there.
# An automatic collection suffices, so the script runs no `gc`. The control copies with `cp -aL`.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" "INSERT INTO t VALUES (0, 'x')" a
mv a/.anabranch/store moved_store
ln -s "$PWD/moved_store" a/.anabranch/store
cp -a${CONTROL:+L} a copy
outcome=$(get_outcome a sql "$(render_series 5000) INSERT INTO t SELECT i, hex(randomblob(50)) FROM series" --commit edit)
[ "$outcome" = ok ] || fail_setup "the original refuses a commit: $outcome"
try_command copy sql "$(render_series 50000) INSERT INTO t SELECT -i, hex(randomblob(150)) FROM series" --commit edit
try_command a verify --repair
assert_one_of "$(query_rows a "SELECT count(v) FROM t")" 5001
