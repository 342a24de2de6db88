# Two transactions stored one content under two ordinals

## Who found it

The tester of the clients and connectors, a model, as a lead without a script.

## How it showed

An edited row held a content key. One transaction inserted that content at the next ordinal, while another deleted the
holder and inserted it at the first. Both committed under `ON DUPLICATE FAIL`.

## Cause

`COMMIT` compared only the keys that the transaction wrote, but the ordinal depends on all holders of the content key.

## Fix

Except under `KEEP`, `COMMIT` fails with `40001` if the holders of a written row's content have changed.

## Attempts that failed

None.

## Cost

Two more lookups for each written row of such a table, if another transaction has committed meanwhile. No format
changes. The speed was not measured.

## Tests

`concurrent_transactions_cannot_store_one_content_under_two_ordinals` in the client crate.
