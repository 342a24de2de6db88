# A late push read the history of other clones' hot rows

## Who found it

The independent check of limits, by a model.

## How it showed

Eight late pushes needed 16 to 30 preparations without a budget, because counters in another table were being incremented
(`remote/late_push_rereads_hot_rows`).

## Cause

The catch-up of a preparation marked every row that was written meanwhile as rebased. Such a row is evaluated from its first write
since the switch, unless it is a plain update of a row with one key in all versions.

## Fix

A preparation keeps the rows that it rebased, and the sources whose targets it changed. The catch-up marks only those rows, and the
ones whose authors saw such a source. That is the set that a merge without a preparation has. The check of references skips unrelated
tables.

## Attempts that failed

A filter by table was rejected on paper. It passes the script, but not a counter in the table that the late commit writes.

## Cost

A preparation holds those keys, and a catch-up makes one lookup for each moved source if others have written a related table.

## Tests

The script, and the two tests of the catch-up in `history/tests/history/leader_cost.rs`.
