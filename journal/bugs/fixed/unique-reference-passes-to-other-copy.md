# A reference by a `UNIQUE` value passed to another copy

## Who found it

The independent check of migrations and rollouts, by a model. Seed 230 of the first version of the [generator of migrated rows](../../../crates/client/tests/client/model/migrated_rows.rs) found the second cause.

## How it showed

`migration/unique_reference_passes_to_reranked_copy`: after a late delete, an acknowledged review belonged to the next member of the team. In the
seed, a late commit exchanged two codes that a join had copied, and a child followed the code.

## Cause

An entry listed an unconfirmed copy only under the key that it had before the merge. A later migration gave the new holder another primary key, which
therefore counted as confirmed.

The lineage of a join leads to its first table. Two copies with different keys had one source there, and so counted as one row.

## Fix

Unconfirmed rows are followed through both runs. Two different keys of a table with untraced copies are never one row.

## Attempts that failed

Keeping the candidates of a rekeyed copy made the second cause visible. The coarser rule before it had stopped that history by chance.

## Cost

A late commit with unconfirmed copies follows them through each later step twice. It was not timed.

## Tests

The script, and the [generator of migrated rows](../../../crates/client/tests/client/model/migrated_rows.rs).
