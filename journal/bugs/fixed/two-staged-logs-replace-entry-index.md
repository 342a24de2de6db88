# Two staged databases replaced each other's entry index

## Who found it

The [test of the faster upgrades](../../checks/testing-the-speed-of-upgrades.md), by a model. 5a5c1817 and a683a38c had caused it.

## How it showed

If two databases of one store had staged the same migration, the idle daemon built both indexes again every 2 s. With 150,000 written rows in each log, that took 18% of a core.
Only the clones of the last writer could use the index. No row was wrong.

## Cause

The reference was named after the migration alone, like that of its result. A result serves any input, but an index serves one log.

## Fix

The name also has the hash of the database ID and the branch. A clone reads the index of its upstream, or else that of a remote's default branch.

Leaving another build's index alone would have ended the work too, but only one database would have had an index. Choosing among all indexes by their last entry
would have listed the store's references in each merge.

## Cost

A merge on another branch than the default one looks for up to four references instead of two, and each further remote adds two. That was not timed.

## Tests

`storage/two_staged_logs_replace_entry_index`.
