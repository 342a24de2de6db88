# Updates of and references to two identical late inserts go to one row

Fixed by [the merge guard](../../decisions/merge-guard.md). An update or a reference applies only to the source row that its author saw.
The scripts below now pass. The rest of this file describes the former engine.

## Who found it

The tester of the core, a model.

## How it showed

Two clones each insert an identical event and apply `REKEY id ON DUPLICATE KEEP`. If each then updates its event to the same value, one
event is changed and the other is not. If each adds a child, both children refer to one event. No conflict is reported.

## Cause

In each clone the event has ordinal 0, and the lineage traces each of several identical rows to all of their keys, so neither row counts as
moved. For the children this is inferred from the behavior: the check of redirects compares the bases before and after a push, and finds none
if the incoming row takes a new ordinal, although its author had it at ordinal 0.

## Fix

None. Push the inserts and pull before writing to such rows.

## Attempts that failed

No code was written: the bug was found within the last hour of the work. The rule for [two deletes](deletes-of-identical-late-inserts-count-once.md)
was considered for updates and not extended. The fast path for updates reads only the incoming writes, so the conflict would depend on the
order of the merges. A reference records no origin of its parent, so that rule cannot apply to it.

## Cost

None.

## Tests

The scripts migration/updates_of_identical_late_inserts_change_one_row.sh and migration/children_of_identical_late_inserts_share_parent.sh are
expected failures.
