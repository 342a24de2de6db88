# A claim ignored what a failed or rolled-back write had read

## Who found it

Two independent checks of clients, by models. The case of a rolled-back write was found while fixing it.

## How it showed

A claim caught a `CHECK` or foreign key violation with a savepoint, and recorded a rejection. It was acknowledged although the remote had raised the
capacity, inserted the parent or deleted the child. A write that succeeded and was rolled back told the claim that its constraints held, which was not checked either.

## Cause

Constraint checks record few reads, because the merge repeats them for each write of a commit. A write that fails or is rolled back is in no commit.

## Fix

A failed statement depends on every cell of the rows that it has written or failed to update, and on the searches of the reference that it has violated.
A rollback to a savepoint records the same for each row that it changes back, with the searches for its unique keys, parents and children. Beyond 1,024
rows of a table, it depends on that whole table and on those that a foreign key relates to it. [The decision](../../decisions/reads-of-discarded-writes.md) has the options.

## Attempts that failed

An earlier patch recorded only the searches of a foreign key, and was held back because it moved the counts of the simulation.
The claims of that simulation continue after a statement that violates a constraint, so their guards now have more reads. A comparison of the traces of all 2,000 seeds
before and after this fix showed 13 that differ. In eight, the first difference is a push that was accepted and is now refused, after which the history takes another course. The other five
differ only in their counts of events. The excuses for a changed key went from 1,165 to 1,167, and those for an amended row from 18,408 to 18,397.

## Cost

A failed statement reads one more row. A rollback to a savepoint reads up to 1,025 changed rows of each table. Statements that succeed record what they did before. This was not timed.
A row that a transaction writes and then writes back without a savepoint was [covered later](claim-ignored-replaced-write.md).

## Tests

remote/claim_ignores_read_of_failed_reference.sh, remote/claim_ignores_read_of_failed_check.sh, and
`claim_guards_the_constraints_of_a_write_that_fails_or_is_rolled_back` in crates/client/tests/client/claims.rs.
