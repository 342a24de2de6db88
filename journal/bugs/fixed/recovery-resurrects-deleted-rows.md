# A recovery in two parts brought back deleted rows and values

## Who found it

The operator report and a tester, both models.

## How it showed

`remote/recover_resurrects_deleted_values`: a recovered insert took the `MAX` and `SUM` values of a row whose delete was still
lost. `remote/recover_restores_row_deleted_after_key_update`: `theirs` brought a deleted row back under its former key.

## Cause

The two parts of a lost history merge as concurrent, although the newer one followed the older. So rules combined a row with its
deleted predecessor, and `theirs` retracted older writes on which the newer ones depend. A merge also missed a graft that directly
followed the backup, because the graft had joined the prefix of its descendants' ancestors.

## Fix

A graft for lost commits has a time, and stays above the prefix of the commits that were recovered behind it. That tells those
commits from later ones, and the lost commits from writes after the restore. An insert behind such a graft conflicts with an
earlier row that a rule would merge it with, and so does a write that lowers a maximum which only the base explains.

In the older clone, `theirs` writes the row that results from the older writes followed by the newer ones, and retracts nothing.
Grafts of earlier releases have no time, so released histories merge as they did.

## Attempts that failed

The first version wrote the remote's row for `theirs`. The test of all combinations showed that this keeps the deleted row's
values if the older part reinserts a row that the newer one only updates. Making the older commits ancestors at merge time was
rejected without code: the merge relies on ancestors having lower positions.

## Cost

More conflicts during a recovery. A lost commit whose author's clock was ahead of the last lost entry is treated as concurrent
unless the older clone also has the commit that the graft stands for.

## Tests

The four `both_parts_of_a_lost_history_give_its_rows` tests in `crates/client/tests/client/recovered_rows.rs` run 729 sequences of
three operations each, and compare the rows with those before the loss.
`inserted_row_takes_no_value_from_an_older_row_whose_delete_stays_lost` leaves a middle part lost.
