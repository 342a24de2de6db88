# Every sync of every clone wrote the wide rows that another clone had updated

## Who found it

A model that [tested the speed of syncs](../../checks/testing-the-speed-of-syncs.md).

## How it showed

Beside a paused fetch daemon, another clone updated an integer in 2,000 rows of 100 kB. Each of the next three syncs took 1 s and over 600 MB of memory, and the clone's own store reached 535 MB.

## Cause

3581d45e widened it from 24 entries to 256. The limits of a [private extension](../../decisions/private-extensions.md) counted the encoded entries, which have only the changed cells. Its deltas have whole rows.
That commit had removed the check of the deltas' size, and the limit on a commit's size in c1b60ffe counts encoded bytes too.

## Fix

The private replay may look up 256 KiB of rows, and 512 bytes more for each change in the reply. `NodeStore::with_lookup_limit` stops it at the first row beyond that, and the sync advances the store's mirror, once for all clones.
Rows of up to 512 bytes on average never reach the limit. Inserted and deleted rows are whole in the entries, so the other limits count them. Index entries are not counted apart from their rows.

Restoring the old check of the finished deltas would not do. It comes after all rows were read, and the earlier build shows that it misses the worst case: above 8 MiB, a tree's private edits become canonical nodes, which are written at once and are no deltas.

## Cost

A private replay makes one atomic addition for each updated row. A sync that exceeds the limit has read that many bytes in vain, at most 4.25 MiB and a row for each thread, and then takes the mirror's lock. Not timed.

## Tests

`reply_that_updates_many_bytes_of_rows_advances_the_mirror` in crates/client/tests/client/crashes/extensions.rs. The tester's script, with 400 rows of 50 kB, leaves 28 KiB in the clone's store, against 63 MiB with the build before 3581d45e. It is not in the suite, because it sleeps until a daemon has started and then pauses it.
