# A claim with `OR IGNORE` or `OR REPLACE` was accepted on stale cells

## Who found it

A model tester noted it as a lead, from reading the code. Another model confirmed it, and found the case of `REPLACE`.

## How it showed

`UPDATE OR IGNORE t SET used = 3` skipped a row under `CHECK (used <= quota)`, although the remote had raised the quota, and the claim was acknowledged.
Under `UNIQUE (a, b)`, `UPDATE OR REPLACE t SET a = 1` deleted another row, although the remote had changed `b` so that the two no longer collided.

## Cause

The claim guarded the cells of the other row in a unique conflict. It did not guard the updated row's own unassigned cells, which a constraint reads too.

## Fix

If a constraint skips the updated row or replaces another, its columns in the updated row count as read. If it does neither, a concurrent change
that would have made it do so violates the constraint in the merge, so nothing more is recorded.

## Attempts that failed

None.

## Cost

The checks of a skipped row are evaluated twice.

## Tests

`claim_guards_the_cells_by_which_a_constraint_skips_or_replaces_a_row`.
