# `--on-conflict ours` stopped at a cell of a backfilled column

## Who found it

The tester of the core, a model.

## How it showed

After `ADD COLUMN assignee; UPDATE issues SET assignee = owner`, a late write to `owner` stopped the policy at `assignee`
(`merge/ours_stops_at_cell_of_backfilled_column`).

## Cause

The path of the cell mapped the added column to itself, where it found no write. Only a search found the cause, which an unattended choice may not use.

## Fix

The path of an added column that the migration fills from exactly one column of the same row leads to that column.

## Cost

A column with several inputs still needs the search, because the path would not tell which input caused the conflict. The choice reads the plan of that migration.

Two pinned counts of the simulation rose: the excused conflicts for a redirected key from 173 to 176, and those for an amended row from 18,397 to 18,408.
The change finds no conflict and excuses none. It changes choices, of which 347 instead of 349 stop, so some histories continue differently. Those histories were not
compared one by one. All 2,000 still match the oracle.

## Tests

The script.
