# A claim in doubt won without its writes to local tables

## Who found it

The clone report, by a model.

## How it showed

`clone/claim_in_doubt_loses_local_writes`: after a write to an unrelated local table, the claim's own local row never appeared.

## Cause

The claim's local tables replaced the clone's only if all of them were unchanged. Otherwise nothing happened, and nothing was reported.

## Fix

The claim replaces only the tables that it wrote. While it is in doubt, every save of the clone refuses a change of those tables, of a table that a foreign key relates to them, or of the schema. If an earlier release has made such a change, the sync that settles the claim reports it.

## Attempts that failed

None. A merge by rows was rejected on paper: it can conflict after the remote has accepted the claim, when nothing can be undone.

## Cost

Those writes and `migrate` wait for a `sync`. Each save reads the claim while one is in doubt.

## Tests

`sync/claims_in_doubt.rs`.
