# A retirement changed how a live write merged

## Who found it

The tester of the core, the report on admitted bugs (K5) and the oracle report, all by models.

## How it showed

After `retire-version`, a sync exited with 0 where it would otherwise have given another value or a conflict.

| Script | Result |
|---|---|
| `retirement_after_rekey_lowers_maximum` | A `MERGE MAX` cell lost the greatest concurrent value |
| `retirement_after_rekey_misses_conflict` | A claim, an update or a delete ignored concurrent writes that had restored a value |
| `live_write_to_max_column_is_lost_after_retirement` | A write that lowered an undeliverable maximum had no effect |
| `retired_key_exchange_redirects_child_write` | A role went to another user, after two parents had exchanged their keys |

## Cause

A retirement releases the lineage of the next migration. A cell then inherits no write of the retired version, and the merge
compares only the base value with the one that the author saw. An unchanged value hid the writes behind it, and two equal
child rows hid that their parents had changed places. A base value that differed only because of an undeliverable commit
counted as a concurrent write, and won under `MERGE MAX`.

## Fix

A check of the incoming writes follows their own origins instead of the lineage (`retired_writes.rs`). If the writes that it
finds would have given another value or a conflict, it reports a `cell` or `existence` conflict, which either side can win. A
claim uses the origins of its own write. For a reference, or a write to a row whose key contains one, any unseen retired write
counts that gives a row the values from which the parent's key is derived (`acquired_keys.rs`).

## Attempts that failed

None was built. Letting the merge itself follow the origins would give the right value without a conflict, but would change
the rows of histories that are already acknowledged.

## Cost

Some writes that merged before are conflicts. No format changes. On a branch with a retired version, each incoming write to a
table with a `MAX` or `MIN` column costs three more lookups. That time was not measured.

A claim that reads a row without writing it has no origins. It is still judged by the values alone.

## Tests

`crates/client/tests/client/retired_writes.rs`, for a `REKEY` and a table rebuild.
