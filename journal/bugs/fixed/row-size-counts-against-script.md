# A row of megabytes blocked a queue on the remote

## Who found it

The model that fixed [the same for 450 kB](large-row-blocked-remote-queue.md), in a variant of its test.

## How it showed

A script that set the owner of an issue with 3 MB failed with `limit`, so no later issue was taken (`clone/row_of_megabytes_blocks_remote_queue`).

## Cause

The budget charged each read and copy of a stored row. An update needs four or five, and a row may have 64 MiB, so no fixed rate can admit every row and still bound a script.

## Fix

Eight times the size of the largest row that a script meets is free, for reads and copies of stored rows only. Its processor time grows in proportion. A script that
outlasts the longest wait of a round gets [a preparation](../../decisions/expensive-scripts.md), where it used to be repeated until its request timed out.

## Cost

A script can make the leader copy eight times one row. Twenty rows of 500 kB are still refused. Not timed.

## Tests

The script, `clone/remote_script_budget_bounds_large_rows`, and `script_updates_one_cell_of_a_row_of_any_size` in `client/tests/client/remote_scripts.rs`, with 30 MB.
