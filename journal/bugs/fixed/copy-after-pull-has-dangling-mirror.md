# A copy of a clone after a pull could not sync

## Who found it

The independent check of the client host, by a model.

## How it showed

A clone with its own store pulled 32 commits or more and was copied at once. Every sync of the copy failed with `missing` until `verify --repair`.

## Cause

The pull left its tail to a background compaction, which added chunks and then overwrote the mirror's reference. The copy had the reference without the chunks.

## Fix

A pull into a clone's own store builds its trees itself, and a detached collector compacts only shared stores.

Checking the references at a copy's first use was rejected. It would read the whole store at every start of a container, and checking only the root proves nothing,
because a copy program reads a segment's index before its records.

## Cost

Such a pull again pays for the trees before it returns, as in release 0.2.0. It was not timed. Clones on shared stores are unchanged.

## Tests

`pull_leaves_no_tail_in_the_own_store_of_a_clone_to_another_process` and `storage/copy_after_pull_cannot_sync`. That script at first passed three of four runs before
the fix. It stopped the background process, probably at times before the pull had exited, and the kernel sends SIGHUP to an orphaned group with a stopped member. It now
kills that process and runs it again at the chosen moment.
