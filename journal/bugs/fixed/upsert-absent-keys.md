# A claim did not guard the keys that its upsert found absent

## Who found it

The merge report, by a model.

## How it showed

`merge/claim_upsert_skips_guard_of_absent_key`. The claim took its second `ON CONFLICT` clause, although an unpulled
commit had inserted the key of the first.

## Cause

Only the holders that a search for unique keys found were recorded as read.

## Fix

An insert that meets any holder records its searches in the primary key and in every unique index. An insert that meets
none is guarded by the row that it writes.

## Attempts that failed

None.

## Cost

No format changes. The speed was not measured.

## Tests

`claim_guards_the_unique_keys_that_its_upsert_found_absent` in the client crate.
