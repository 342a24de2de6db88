# A recovery retracted a key update for the sake of a later child

## Who found it

The model that fixed `recovery-restores-deleted-child.md`, by running the test of three parts on a table without `MERGE` rules.

## How it showed

The middle part updated a key, and the newest inserted a child of the new key. Recovered from the newest to the oldest, the row ended up under both keys. Other orders refused a choice.

## Cause

The newest part's `ours` had written the parent. The key update then merged with that row, but made the child's reference a `reused_key` conflict, which
`theirs` resolved by retracting the key update. With a rule, the parent conflicts first.

## Fix

If the authors of the reference may have had all incoming writes to that key before the loss, `theirs` writes the merged parent, which accepts the reference.

## Attempts that failed

None.

## Cost

None. All six orders give the lost rows in all 729 combinations without rules, also with a migration after the oldest part.

## Tests

`three_parts_of_a_lost_history_give_its_rows_in_a_table_without_merge_rules` and `remote/recovery_in_three_parts_keeps_former_key`.
