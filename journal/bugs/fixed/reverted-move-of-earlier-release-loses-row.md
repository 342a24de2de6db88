# A merge lost an identical row whose move release 0.2.0 had reverted

## Who found it

Seed 23 of `merge/released_histories_merge_alike`. A different ordinal in an `--as-of` revision had ended the comparison of that seed before its last sync.

## How it showed

Release 0.2.0 moved an `ON DUPLICATE KEEP` row, reverted that separating commit, and moved the row again. After the upgrade, a late clone moved the first copy too. Its sync left five rows for six inserts.

## Cause

A copy of release 0.2.0 does not name the key of its insert, so the instances of its row lacked that insert. The revert had retracted the copy and restored the insert. It therefore looked like a revert of the row,
and the merge retracted all copies.

## Fix

If the insert of a copy is unknown, the absence of all copies no longer counts as a user's decision. The merge then discards one side's move, or reports a conflict.

A revision of release 0.2.0 that needs a separation also reuses a key whose writes are retracted, as that release did. The seeds 17 and 23 had shown a row under the next ordinal.

## Attempts that failed

The first guess was that one commit had both vacated and taken a key, so that the key belonged to two operations. A trace of the rounds showed that those writes had different schema versions.

## Limits

In seed 26, `--as-of` refuses a revision that release 0.2.0 showed, because its commits conflict by today's rules.

## Tests

`merge/reverted_move_of_earlier_release_loses_row` runs the seed 23. It ignores ordinals, because the two programs move the last row to different keys.
The seed 17 is among the defaults of `merge/released_histories_merge_alike`.

Of the fresh seeds 37 to 56, run without ordinals, only 48 differs. There, `push --recover` pulls in this release and not in 0.2.0, so the script compares a merged state with an unmerged one.
