# The revert of a change that had won a pull restored an older value

## Who found it

The independent check of merges, by a model.

## How it showed

An uncommitted edit won against a pulled write and was committed. Its revert gave the value from before the pulled write, and not that of the commit's parent.
The pull had listed the pulled write as discarded.

## Cause

The revert left out the stashed part that had discarded the pulled write, as it leaves a committed resolution in effect.

## Fix

The revert inverts that part too, and lists the writes that return as kept, and those that the choice had restored as discarded. It leaves moves to other content keys, and
every write on which another commit has made the same decision.

That needs a record of the other decision. A revert of a write that only a choice for uncommitted changes has discarded used to record nothing. It now lists the write
as skipped, as before, and also retracts it.

## Attempts that failed

The revert also inverted what that part had done to other commits' writes. The pulled write then returned although its own author had since reverted it
(`reverted_write_stays_reverted_when_the_uncommitted_edit_that_beat_it_is_reverted`). It also returned without being listed, which property 5 of the token model
refused in 3 of 100 seeds.

Refusing the revert, as that of a committed resolution is refused, was rejected on paper. The user made an ordinary commit, and its log entry shows no resolution.

## Cost

A revert that skips such a write makes a commit, where it made none. It reads each commit that has retracted a skipped write once, to learn its kind.
A skipped revert by an earlier release left no record, so that write can return, and is then listed.

## Tests

`merge/revert_after_uncommitted_ours_restores_older_value`, the three tests `revert_of_an_uncommitted_winner_*`, and the token model, which now takes the listed writes of a revert as its decision.
