# A choice overwrote an assignment of `resolve --sql` without listing it

## Who found it

[The independent test of the testers' fixes](../../checks/testing-the-fixes-of-testers.md), by a model.

## How it showed

`resolve --sql` assigned a cell at an older schema version, and an unpushed commit of the newer version had written that cell too. `resolve --ours` ended their conflict with the
commit's value, and listed no discarded write.

## Cause

Both writes count as ours, so no amendment ends the conflict, and the choice writes our value again. It listed the superseded writes of every side but the winner.
Our rows do not show the statements' writes, so one of the winner's own writes had lost.

## Fix

A superseded write of the merge's own parts is listed whichever side wins, if its value differs from the chosen one.

## Attempts that failed

None. Refusing the statements would have taken away the case in which the user means to decide the second conflict with further statements.

## Cost

None.

## Tests

`merge/choice_drops_sql_assignment_unlisted`.
