# A resolving update of both keys takes another row's child

## Who found it

A model tester of the fixes.

## How it showed

Two rows had one UNIQUE value. `resolve --sql` changed that value and the primary key of one, which then had the other's child.

## Cause

The check of a resolving cascade does not find a row whose primary key the statement has changed. The tester read this from the code.

## Fix

The check follows the conflicting rows and their children to their new primary keys, which the statements' log records. It then refuses as it
does without a key update.

## Attempts that failed

0fc880c refused this case, but also refused plain deletes and missed others. 04d1e70 replaced it with a check of the result, which has this gap.

## Cost

None. The log does not pair the keys if the statements update more than about 1,000 of one table.

## Tests

`sql_resolution_of_a_duplicate_value_follows_updated_primary_keys` in crates/client/tests/client/reinserted_parents.rs, and
`merge/sql_rekey_of_duplicate_takes_child_of_other_row`.
