# A copy without lineage passed to the row that an earlier rekey gave its source's key

## Who found it

Seeds 2825 and 2851 of the [generator of migrated rows](../../../crates/client/tests/client/model/migrated_rows.rs).

## How it showed

Version 2 keyed the rows by their code, and a later version copied them through a subquery. A late commit gave a code to a new row, which got
a concurrent update of the first row's copy.

## Cause

The copy had the same source key before and after the late commit, and so was confirmed. A source counted as replaced only if its key was
written, or if a foreign key could refer to it.

## Fix

A key that passes to another row is also recorded if a later migration copies its table without lineage.

## Attempts that failed

None.

## Cost

For such a chain, a late commit compares the sources of each rekeyed row that it changes. It was not timed.

## Tests

`copy_without_lineage_does_not_pass_to_the_row_that_an_earlier_rekey_gives_its_source_key`.
