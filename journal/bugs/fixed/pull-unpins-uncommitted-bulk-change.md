# A pull dropped the pins of an uncommitted bulk change

## Who found it

The independent check of the client host, by a model.

## How it showed

A clone on a shared store had an uncommitted change of over 10,000 rows or 4 MiB, and pulled. After a collection, reads and `commit` failed with `missing`.
If the change had undone the table's tail, no repair could restore it.

## Cause

The merge adopts the change's tree, which shares chunks with the former mirror. The pull kept the former pins for bulk commits and stashed changes, but not for
plain edits. That was safe while equal rows had equal chunks, which a tail breaks. The random histories check pins on a copy of the disk, but their writes never
return a row to an earlier value, so the new mirror always had the chunks.

## Fix

The pull keeps the former pins whenever the edits are recorded as a bulk write.

## Cost

A clone with such a change keeps the mirrors that it has pulled since, until the change is pushed or discarded. Bulk commits already did.

## Tests

`storage/gc_destroys_uncommitted_bulk_delete`, `storage/gc_removes_rows_under_uncommitted_bulk_change` and
`uncommitted_bulk_change_keeps_the_chunks_of_the_former_mirror`. The client's tests set `Options::unpinned_chunk_callback`, so each state that any of them saves is
traced, and a chunk that is neither the clone's own nor reached by its pins fails the test.
