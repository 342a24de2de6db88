# A push reads each write to its rows that its author has missed

## Who found it

The model that measured [the merge of a backlog](../../decisions/merging-a-backlog.md).

## How it showed

After 8,000 missed updates of a row's counters, a push to another cell of it costs the merge thread 55 times the work of a push to another row, and is then prepared on another thread.

## Cause

The write index has one subject for each row. Edits of other cells are dropped only after they have been read.

## Options

Dropping them earlier [lowered the cost and left it linear](../../decisions/merging-a-backlog.md). A subject for each cell would add about 40% to the records of every commit. A subject for each row and set of written columns would add none, but
the layers in memory are hashed by subject, so a lookup could not list the sets that a row has. Either changes the stored index, and neither was built.

## Tests

`merge/stale_edit_reads_all_row_writes`, which fails.
