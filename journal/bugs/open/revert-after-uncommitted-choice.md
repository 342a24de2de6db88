# The revert of a change that had won a pull restores an older value

## Who found it

The independent check of merges, by a model.

## How it showed

An uncommitted edit won against a pulled write and was committed. Its revert gave the value from before the pulled write, and not that of the commit's parent.
The pull had listed the pulled write as discarded.

## Cause

The revert leaves out the stashed part that has discarded the pulled write, as it leaves a committed resolution in effect.

## Fix

None. Write the pulled value again.

## Attempts that failed

The revert also inverted what that part had done to other commits' writes. The pulled write then returned although its own author had since reverted it
(`reverted_write_stays_reverted_when_the_uncommitted_edit_that_beat_it_is_reverted`). It also returned without being listed, which property 5 of the token model
refused in 3 of 100 seeds. A fix must restore only the writes that no other commit has discarded, and list them as kept.

## Cost

None.

## Tests

`merge/revert_after_uncommitted_ours_restores_older_value` is an expected failure.
