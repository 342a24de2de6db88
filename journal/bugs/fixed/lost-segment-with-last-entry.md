# The loss of the segment with the last entry was not reported as damage

## Who found it

Seed 9477 of the consensus simulation.

## How it showed

A node started after damage to its log with entry 42 recorded as committed and entry 41 as its last. A debug assertion
failed.

## Cause

The search for missing entries found only gaps before a later entry. The probable sequence, inferred from the replay, is
that the removed segment held entry 42 and the next one only metadata.

## Fix

A committed index beyond the last entry counts as a missing entry, so the log is treated as damaged.

## Attempts that failed

Lowering the committed index was considered, and would have hidden the loss.

## Cost

None.

## Tests

`committed_entry_after_the_last_one_is_missing` in `crates/consensus/src/storage/tests/mod.rs`.
