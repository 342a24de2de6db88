# A late identical row stalled its sync across a rekey and a move

## Who found it

The model tester of the core.

## How it showed

One migration rekeyed 300 identical events with `ON DUPLICATE KEEP`, and the next moved them to another table. The sync of ten more such
events took many seconds.

## Cause

Each identical row has all of them as its successors. The check for lost rows followed each of those through the next migration by itself.

## Fix

Identical rows pass a migration, and each of its steps, as one set (`group_identical_rows` in `merge/consequence/successors.rs`).

## Attempts that failed

None.

## Cost

None. The work is still the number of written rows times the number of rows identical to them.

## Tests

`late_insert_of_an_identical_row_passes_a_rekey_and_a_move_with_linear_work` in `crates/history/tests/history/late_work.rs`. It counts work,
whereas the tester's script measured time.
