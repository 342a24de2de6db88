#!/usr/bin/env bash
# After a power loss during a garbage collection, `verify` accepts a clone that has lost nothing.
. "$(dirname "$0")/../common.sh"
require_programs strace
export ANABRANCH_DAEMON=off ANABRANCH_NO_FORWARDING=1
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT); CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY, body TEXT)" ""
run_command a sql "$(render_series 3000) INSERT INTO notes SELECT i, hex(randomblob(100)) FROM series"
run_command a gc
# The root of this state is in a new segment, and most of its rows are in the old one.
run_command a sql "$(render_series 900) INSERT INTO t SELECT i, hex(randomblob(100)) FROM series; UPDATE notes SET body = hex(randomblob(100)) WHERE id < 500"
head -c 512 a/.anabranch/state >old_marker
run_command a sql "DELETE FROM notes"
strace --follow-forks --quiet=all --output=trace --trace=unlink,unlinkat --inject=unlink,unlinkat:signal=KILL:when=2 "$binary" -C a gc
[ "$(grep -c 'unlink.*/segments/' trace)" = 2 ] || fail_setup "the collection was not killed between two removals: $(<trace)"
# The first sector of the state file is not synced, so a power loss can restore its previous contents.
[ -n "${CONTROL:-}" ] || dd if=old_marker of=a/.anabranch/state conv=notrunc status=none
assert_one_of "$(get_outcome a verify) $(query_rows a "SELECT count(*) FROM t")" "ok 900"
