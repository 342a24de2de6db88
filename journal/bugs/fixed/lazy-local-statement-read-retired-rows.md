# A local statement of a lazy clone read its stale rows of a retired version

## Who found it

The tester of the core, a model.

## How it showed

A migration filled a local table with the rows of the last pull, without a warning. With an expired root, `migrate` failed at every attempt.

## Cause

A lazy clone cannot pull a retired version. The adoption ignored that refusal and ran the statements on the clone's own snapshot.

## Fix

The statements read the remote's rows at the upgrade to the first live version, if the clone has no work, only upgrade entries lie in between, and no later
step changes what they read. Otherwise they read the clone's own rows if it has missed no commit. If it has, `migrate` refuses. A [later fix](retired-lazy-clone-could-not-fill-local-table.md) refines these rules.

## Attempts that failed

Reading the later version with a warning, as a new clone does, was rejected because the rows can differ from a full clone's. That code also overlooks
rows that a later step inserts, so the adoption checks for those itself.

## Cost

A lazy clone is refused in some cases in which its stale rows happened to be right. It was not timed.

## Tests

migration/local_statement_of_lazy_clone_reads_stale_rows_after_retirement.sh and
migration/lazy_clone_of_retired_version_cannot_run_local_statement.sh.
