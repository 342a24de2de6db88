# A recovered maximum hid a later write

## Who found it

It was entry K10a of the journal report. The report on admitted bugs, by a model, reproduced it.

## How it showed

`remote/recover_hides_write_behind_lowered_maximum`. A `MERGE MAX` cell was set to 100, 5 and 6. The write of 5 stayed
lost, two clones recovered the others, and the cell was 100 without a conflict.

## Cause

Across a graft, a winning value was reported only if the newer write itself had moved the cell against the rule. The
write from 5 to 6 follows the rule.

## Fix

A winning value is also reported if its commit is not later than the write that it defeats. Writes after the restore are
later than the recovered ones, so a rising timestamp still merges.

## Attempts that failed

The first attempt recognized a recovered commit by the source of its sequence. A commit whose parent is the last entry
of the backup has none, so the script still failed.

## Cost

Two truly concurrent writes on different sides of a graft can now conflict. If the older author's clock was ahead of the
newer write, the old result remains.

## Tests

`recovered_maximum_does_not_hide_a_later_write_after_a_lost_decrease` in `crates/client/tests/client/backups.rs`.
