# The history of a row showed a value that the row never had

## Who found it

The report on leads, by a model.

## How it showed

`row_history_shows_value_that_row_never_had`: `show` and `anabranch_history` printed a `theirs` resolution as a change from our value
to the initial one, while the row had theirs.

## Cause

A retraction was shown as its inverted write. That is the change of the row only if no other write has changed the cell.

## Fix

`revisions/amendments.rs` reads the commit's ancestors back to what the author of the amended write had seen. If another live write or
another amendment concerns the cell, no new value is shown for it.

## Attempts that failed

Checking out each amending commit would give the exact value. It was rejected on paper: it can download a whole older version for one
row, and is impossible once that version is retired.

## Cost

`show` of a revert reads the log back to the reverted commit, and needs the remote if the clone lacks those entries. Not measured.

## Tests

`crates/client/tests/client/undone_values.rs` and the script.
