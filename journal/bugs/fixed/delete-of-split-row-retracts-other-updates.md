# The winning delete of a split-off row retracted updates of other tables

## Who found it

The command model, in seeds 1392, 1594, 2368 and 2528. It was the most frequent cause of its lost writes.

## How it showed

A migration moved `issues.note` to a table `notes`. A late clone had updated `note` and `priority`, and another had deleted the row of `notes`.
When the delete won, `priority` was lost too, although no conflict had named its row.

## Cause

An existence conflict concerns a whole row, and the lineage traced that to the whole source row.

## Fix

If the losing writes are only updates of a source in another table, those lose whose columns the migrations read for the conflicting table.
An update whose column survives elsewhere stays. If no update qualifies, all lose as before.

## Attempts that failed

None.

## Cost

One pass over the steps of the migrations for each updated column of such a conflict.

## Tests

`delete_of_a_split_off_row_wins_only_against_the_updates_of_its_columns`.
