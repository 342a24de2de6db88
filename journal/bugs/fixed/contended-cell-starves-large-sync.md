# A contended cell starved a large sync

## Who found it

The independent check of the default sync, by a model.

## How it showed

`sync --on-conflict ours` stopped with status 3 after 20 pushes if it had more than 1,000 row writes, and another clone wrote one of its cells before each push
(`merge/contended_cell_starves_large_sync`).

## Cause

The leader resolved only pushes of up to 1,000 rows, and the clone's own resolution was outdated when it arrived. The limit measured the wrong thing: a large push is prepared
on another thread anyway, and only the number of conflicts decides the size of the resolving commit.

A backlog of several requests had the same fault at any row count, because only its last request carried the policy.

## Fix

The limit is 1,000 conflicts, for a push of any size, bulk writes included. A request that has conflicts and cannot grow any more is sent once more with the policy.

If the cell is written again during the preparation, the resolution is made again, and at the third attempt while the branch's pushes wait. That repetition
used the limits of the merge thread for `CHECK` constraints even on another thread, and reported them to the client. It now returns to the preparation.

## Cost

For a contended cell, the last attempt holds the branch for three merges of the whole push, where a catch-up would be incremental. Bringing a prepared
resolution up to date needs a merge that reuses its work although its last commit differs; that was not built. Not timed.

A sync can still starve if the leader declines for another reason: more than 1,000 contended rows, or a conflict of a constraint that arises anew before each push.

## Tests

The script, `merge/contended_cell_starves_bulk_sync` and `merge/contended_cell_starves_long_backlog`.
