# A revert of eight kept updates showed a value from before the dispute

## Who found it

The independent check of the fixes of limits, by a model. It compared histories of `ours` and reverts with the earlier build.

## How it showed

A clone pushed 100, and another overruled it. The first committed eight more updates of the cell, and kept them with `--on-conflict ours`.
Reverting those eight then gave the initial 0 instead of 100, without a report (`merge/revert_after_ours_skips_earlier_update`). The
revert of an update below such a series succeeded as skipped, where it had been refused as overwritten. No release has this bug.

## Cause

[The bound on restored updates](../../decisions/restored-chains.md) leaves an update discarded if eight standing ones supersede it.
The decision assumed that only a long dispute reaches that bound, but one push of eight commits does too.

## Fix

A revert restores the update that it uncovers, if the reverted commit's author had it in effect and a choice has left it discarded
below eight others. A revert of such an update is refused while the cell's value derives from it.

## Cost

If a cell has had eight writes since the reverted one, the revert reads its writes again, from the oldest commit that the author
lacked. It repeats that for each unrestored update that it names. Not timed.

## Tests

The script, and `merge/reverts_follow_long_series_of_ours`.
