# A revision before a separating commit had one row for two inserts

## Who found it

A model that tested `ON DUPLICATE KEEP`.

## How it showed

After a sync had separated two identical inserts, a branch at `HEAD~1` had both commits and one row.

## Cause

A checkout merged the selected commits of an entry without separating rows.

## Fix

A checkout that leaves out an amending commit of an entry adds the separating commits that its rows need. A later merge recognizes
both copies as one row.

## Attempts that failed

None.

## Cost

Such a revision has a commit by `anabranch` as its newest one.

## Tests

`revision_before_a_separating_commit_has_both_rows`, and the script `merge/revision_before_separation_fuses_rows`.
