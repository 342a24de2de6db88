# Some keys from a counter escaped the mark of a computed insert

## Who found it

[The independent test of the fixes of inserts and types](../../checks/testing-the-fixes-of-inserts-and-types.md), by a model.

## How it showed

Two clones each took a number with `RETURNING` and wrote an equal row with `REPLACE`. The rows became one without a conflict. So did rows whose key came from a counter under `GROUP BY`, or from `count(*) OVER ()` of another table.
The [test of the testers' fixes](../../checks/testing-the-fixes-of-testers.md) added an upsert that assigns only columns with a merge rule, and whose conflict target is not the key.

## Cause

The statement's text decided whether a key identifies its row, and it took `REPLACE`, grouping, a negation and any upsert of columns with a rule for evidence of that.
Each earlier fix had removed one form from that list.

## Fix

[One rule now overrides the form](../../decisions/computed-inserts.md#a-sequence-that-the-transaction-advances): a key is computed if it depends on a counter or on a set of rows that
its own transaction advances. The remaining exemptions need evidence. A conflict clause counts only for the constraint that it names, a negation only if its operand reads
the target table, and a group only for the cell with a rule that it is grouped by. `REPLACE` and overwriting upserts count as plain inserts.

## Attempts that failed

Running the selection again after the insert would prove that a condition is idempotent. It was rejected on paper: a backfill in batches with `LIMIT` would fail that proof.

## Cost

Equal concurrent `REPLACE`s of an absent integer key conflict if their transactions have returned a counter or the greatest key, as plain inserts do. So do equal backfills whose key is
a count, a sum, or arithmetic on a group's maximum. A transaction keeps up to 4,096 pending keys for each table and set of sequences. Not timed.

## Tests

merge/returned_counter_key_with_replace_fuses_rows.sh, merge/upsert_on_other_unique_column_hides_counter_key.sh, and in crates/client/tests/client/computed_inserts.rs
`no_statement_form_hides_a_counter_that_its_transaction_advances` and the two lists of statements that conflict and that join.
