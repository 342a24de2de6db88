# One large row blocked a queue on the remote

## Who found it

The independent check of ordinary use, by a model.

## How it showed

If the first free issue had a description of 450 kB, every script that set its owner failed with `limit`, so later issues were never taken.

## Cause

The write buffer charged all cells of the old and the new row at the rate of replicated bytes, although a commit omits unchanged cells.

## Fix

Unchanged cells cost the rate of memory, an eighth of that. They are not free, because the leader copies them, so the budget still bounds its work.

## Cost

A script can make the leader rewrite about four times as many bytes of rows (not timed). The queue's script passes with a row of 1.5 MB and fails with one of 2 MB,
which [a later fix](row-size-counts-against-script.md) has lifted.

## Tests

clone/large_row_blocks_remote_queue.sh and clone/remote_script_budget_bounds_large_rows.sh.
