# One large migration prevented every new lazy clone

## Who found it

The tester of the core, a model.

## How it showed

`clone --lazy` failed with `limit` after a migration that rewrote over 100,000 rows and copied a synced row into a local table.

## Cause

A new clone computed the whole migration again, as the input of the local statements.

## Fix

If that exceeds the limit, a lazy clone takes the remote's run at the upgrade entry and propagates it to the current rows of the previous version, as `migrate` does.

## Attempts that failed

None.

## Cost

Only a clone that failed before makes further requests. It was not timed.

## Tests

clone/local_statement_after_large_step_prevents_lazy_clones.sh.
