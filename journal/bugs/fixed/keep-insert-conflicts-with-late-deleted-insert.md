# An insert conflicts with a late insert and delete of an identical row

Fixed by [the merge guard](../../decisions/merge-guard.md). The resolution renumbers the insert on the conflict that the guard reports.
The scripts below now pass. The rest of this file describes the former engine.

## Who found it

The tester of the core, a model.

## How it showed

Under `ON DUPLICATE KEEP`, one clone inserts an event. A clone at an older schema version inserts an identical one and deletes it. They
conflict, although they merge without the unrelated migration between them. No row is lost.

## Cause

From reading `check_row` in crates/history/src/merge/separation/collision.rs: a collision with an older version is found only through a base
row, and the late row is already deleted. So the rows are not separated, and the late delete meets the newer insert under one key.

## Fix

None.

## Attempts that failed

No code was written: the bug was found within the last hour of the work, which went to the bugs that lose rows.

## Cost

None.

## Tests

The script migration/keep_insert_conflicts_with_late_deleted_insert.sh is an expected failure.
