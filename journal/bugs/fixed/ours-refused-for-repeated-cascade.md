# `ours` is refused for a winning `ON UPDATE CASCADE`

Fixed by [the merge guard](../../decisions/merge-guard.md). The choice loop decides the dependent writes.
The scripts below now pass. The rest of this file describes the former engine.

## Who found it

A model tester of the fixes.

## How it showed

`ours` is refused, and nothing changes.

## Cause

Since 069a427 the resolution repeats the winning cascade, as it did before 0954d30.

## Fix

None. The change stays, because retracting the losing write instead gave a task the wrong owner without an error.

## Attempts that failed

That retraction was the attempt.

## Cost

None.

## Tests

`merge/ours_is_refused_for_repeated_cascade` is an expected failure.
