# A conflict across a migration retracted every increment of a counter

## Who found it

The tester of the core, a model.

## How it showed

From 100, one side added 500, -10 and -550, and the other -60. If a migration had added `CHECK (budget >= 0)`, or had rebuilt the
table that has it, the resolution gave 40 instead of 530. A UNIQUE counter lost all increments too.

## Cause

[The first fix](check-conflict-retracts-all-increments.md) evaluated the CHECK constraints on one row of one version. It did not
apply to a `migration` conflict, and could not follow an increment into a copied table.

## Fix

One rule replaces it for `check`, `unique` and `migration` conflicts: the merge is repeated with the newest increments undone, until the
conflict is gone. All conflicts of a round share each trial.

## Attempts that failed

The first version used trials alone, and its tester, a model, found three regressions. A trial took any conflict of the row for the one
that it searched, so a second conflict made all increments lose. The doubling search stepped over the range that a `BETWEEN` allows. And a
renamed column had two net changes. Conflicts are now matched by kind and columns, and a CHECK constraint on the written table is
evaluated directly again.

## Cost

Up to 8 further merges for a resolution whose losing side has several increments of a conflicting row, and two more for each doubling
beyond 8 increments. Beyond 8, a constraint with a lower and an upper bound that a migration adds or copies can lose more increments than it must.

## Tests

`conflict_across_a_migration_retracts_only_the_increments_that_cause_it`, `unique_conflict_retracts_only_the_newest_increment` and
`each_row_loses_its_own_number_of_increments`, `increments_lose_only_the_conflict_of_their_own_column`, and the scripts `merge/added_check_retracts_all_increments` and
`merge/check_after_rebuild_retracts_all_increments`.
