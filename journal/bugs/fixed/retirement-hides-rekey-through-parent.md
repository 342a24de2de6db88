# After a retirement, a reference passed to a row that was rekeyed through its parent

## Who found it

The independent check of migrations and rollouts, by a model.

## How it showed

`migration/retirement_hides_rekey_through_parent`: a comment landed on the issue of another project. Without the unforced retirement it conflicted.

## Cause

A recorded redirect was skipped for a reference with origins, because the lineage follows those. Once that was released, only the writes to the
issue's own source row were checked.

## Fix

Recorded redirects apply to every reference whose path has released lineage. A commit from before the upgrade has recorded none, so there any
unseen change of another row that feeds the key conflicts. [The decision](../../decisions/identity-fails-closed.md) has the reasons.

## Attempts that failed

None.

## Cost

An author who migrated while lacking a commit, and who syncs only after the retirement, can get a conflict although that commit changed another
parent. It was not timed.

## Tests

The script, and the [generator of migrated rows](../../../crates/client/tests/client/model/migrated_rows.rs).
