# Retiring two versions hid the replaced source of a rekeyed copy

## Who found it

The independent check of migrations and rollouts, by a model.

## How it showed

`migration/retirement_hides_replaced_source_of_rekeyed_copy`: an update reached the row that a late commit had put in place of the updated one.

## Cause

The guard reached the copy of version 2 only through the lineage of version 3. That was released, so it found no copy and required no proof.

## Fix

Where the lineage ends, or a bulk write has recorded no origins of its parents, the row counts as a copy of whatever can feed its key through all
earlier migrations. The confirmations of the late entries still prove it.

## Attempts that failed

None.

## Cost

Such a write conflicts with any unconfirmed change that can select a source. It was not timed.

## Tests

The script, and the [generator of migrated rows](../../../crates/client/tests/client/model/migrated_rows.rs).
