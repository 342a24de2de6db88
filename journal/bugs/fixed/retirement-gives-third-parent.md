# A retirement let a composite reference lead to a third parent

## Who found it

The independent test of the fixes of merges, by a model.

## How it showed

A migration rekeyed the issues. A late commit changed an issue's project, and an unpushed newer commit changed its milestone. They conflicted, but merged into a
milestone that nobody meant once the older version was retired, even without `--force`.

## Cause

The guard finds the older writes to a reference through the lineage, which the retirement had released. It took the empty list for a proof.

## Fix

If the lineage is released, an update of a part of a reference needs other evidence: its author had the present base row, or lacked no commit that can have
changed the remaining columns in any source row.

## Cost

Such an update conflicts needlessly if its author lacked both an older edit of that row and an older delete or reference update in its table. A database
without a retired version does no more work. Not timed.

## Tests

`migration/retirement_gives_composite_reference_third_parent`.
