# The reads of a write that fails or is rolled back

## The problem

A claim takes effect only if everything that it has read is current. With a savepoint, it can learn whether a write passes its constraints, discard that write, and act on the
answer. [Nothing checked that answer](../bugs/fixed/claim-ignored-failed-write.md), because the merge checks only the writes of a commit.

## Options

Only the last one was built.

| Option | Outcome |
|---|---|
| Record the searches of every constraint check | Two claims that insert children of one parent would become stale after unrelated edits, and every statement would pay |
| Record the columns that each kind of violation names | It misses the rest of a composite key, the path of a cascade, a counter that is incremented without a read, and every rolled-back write |
| Refuse a claim with a failed statement, or let it depend on whole tables | An ORM's get-or-create catches a duplicate key, and would starve on a busy table |
| **Depend on the discarded rows, and on the searches that their constraints make** | Kept |

The first guess was that only failures matter. A write that succeeds reveals as much: its key is free, its parent exists and its row has no children.

These reads count only for the guard. They reveal no cell, so a later write of the same transaction is not marked as computed from them.

## Limits

Such a claim is also stale after a write to an unconstrained column of a discarded row. A write that the transaction replaces by another has [a narrower rule](../bugs/fixed/claim-ignored-replaced-write.md).
