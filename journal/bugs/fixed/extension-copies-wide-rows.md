# Every sync of every clone wrote the wide rows that another clone had updated

## Who found it

A model that tested the changes to the sync.

## How it showed

Beside a fetch daemon that was paused or behind, another clone updated a small cell in many rows of 50 to 100 kB. Each sync of each clone of the store then took about 1 s and wrote up to 250 MB to the clone's own store.

## Cause

It was a regression of 3581d45e. The limits of a [private extension](../../decisions/private-extensions.md) counted the encoded entries, which have only the changed cells. Its deltas have whole rows.
That commit had removed the check of the deltas' size, and the limit on a commit's size in c1b60ffe counts encoded bytes too.

## Fix

The private replay may look up 256 KiB of rows, and 512 bytes more for each change in the reply. `NodeStore::with_lookup_limit` stops it at the first row beyond that, and the sync advances the store's mirror, once for all clones.
Rows of up to 512 bytes on average never reach the limit. Inserted and deleted rows are whole in the entries, so the other limits count them. Index entries are not counted apart from their rows.

Restoring the old check of the finished deltas was rejected by reading. It would come after all rows were read, and it would miss the worst case: above 8 MiB, a tree's private edits become canonical nodes, which are written at once and are no deltas.

## Cost

A private replay makes one atomic addition for each updated row. A sync that exceeds the limit has read that many bytes in vain, at most 4.25 MiB and a row for each thread, and then takes the mirror's lock. Not timed.

## Tests

`reply_that_updates_many_bytes_of_rows_advances_the_mirror` in crates/client/tests/client/crashes/extensions.rs. The tester's script passes too. It is not in the suite, because it sleeps until a daemon has started and then pauses it.
