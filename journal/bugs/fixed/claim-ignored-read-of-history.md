# A claim ignored its reads of the history and the log

## Who found it

The independent check of clients, by a model.

## How it showed

A claim with `NOT EXISTS (SELECT 1 FROM anabranch_history('issues', 1) WHERE author = 'bob')` was acknowledged after bob's write.

## Cause

`anabranch_history` and `anabranch_diff` recorded a read only if the statement used `before` or `after`, and `anabranch_log` recorded none.

## Fix

Any other use records the row, the tables of the diff or, for the log, all synced tables. An ordinary read of all cells would also have entered the commit, so that
an increment beside a query of the log would conflict. The scan therefore has `is_assignment`, which only guards check, and omits the key columns, whose reads mark later keys as computed.

## Cost

A claim that reads the log is stale after any write, even if it names a fixed revision. A commit that changes no row touches no guard, so a claim still misses it in the log.
That needs a new field in the guard, and remote/claim_ignores_logged_commit_without_writes.sh shows it.

## Tests

remote/claim_ignores_read_of_history.sh and remote/claim_ignores_read_of_log.sh.
