# Two deletes of different identical rows counted once

## Who found it

The tester of the core, a model.

## How it showed

Two clones each inserted an identical event, applied `REKEY id ON DUPLICATE KEEP` and deleted their own event. Both synced without a
conflict, and one event was left.

## Cause

In each clone the event had ordinal 0. The lineage traces each of several identical rows to all of their keys, so neither row counted as
moved, and the two deletes merged as deletes of one row.

## Fix

Two deletes of one key are a `moved` conflict if each author had one of the identical rows underneath it that the other lacked. The oracle
has the same rule. Deletes of release 0.1.0 are exempt.

## Attempts that failed

None. Updates and references have the same cause, and [remain open](writes-to-identical-late-inserts-share-row.md).

## Cost

A conflict where both deletes could apply: choose a side and repeat the other delete. A `DELETE` in `resolve --sql` does not resolve it,
because the remaining row has another key. The check needs the lineage, which a retirement of the older version releases; that case was not tested.

## Tests

`deletes_of_different_identical_rows_conflict` and `deletes_of_one_identical_row_merge` in crates/client/tests/client/late_redirects.rs, and
the script migration/deletes_of_identical_late_inserts_count_once.sh.
