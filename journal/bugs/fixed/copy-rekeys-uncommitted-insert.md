# A copy's key change of an uncommitted insert made a second row

## Who found it

The model that fixed the grafts of repeated commits. The model that tested that change fixed it.

## How it showed

A clone was copied with an uncommitted insert, and the original pushed it. The copy changed the row's key, committed and synced without an error. The remote had the row under both keys.

## Cause

The copy had stashed the insert, with the [ID of the edits](copied-uncommitted-writes-apply-twice.md). The key change retracted the stashed insert, which was then dropped with that ID. What remained was an insert under a new ID.

## Fix

If an edit drops the stashed commits, the remaining edits take their IDs. The copy's commit then repeats the original's with other writes, so the sync fails once and keeps it on a branch.

Two variants were [fixed later](copy-retracts-inherited-insert.md). If the copy only deletes the row, no edit remains to carry the ID. If another inherited write remains, the sync reports the repetition, but then delivers the row under its second key too.

## Attempts that failed

None.

## Cost

If a copy undoes all inherited writes while it has uncommitted inserts or increments of its own, those are now kept on the branch too, and must be written again. Nothing was timed.

## Tests

clone/copy_rekeys_uncommitted_insert_into_second_row.sh.
