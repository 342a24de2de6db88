# A parent in the log was not accepted as a revision

## Who found it

The tester of the clients, a model.

## How it showed

`--as-of` with an ID from `parents` failed with "neither a branch nor a commit".

## Cause

A parent can be a log entry or a stashed commit, and a revision was looked up only among the listed commits.

## Fix

If no listed commit has an ID of at least 12 digits, the entries and the other commits are searched.

## Attempts that failed

None.

## Cost

A second pass over the log for such an ID, or for an unknown one.

## Tests

`parent_in_the_log_is_a_revision` in crates/client/tests/client/system_tables.rs, and the script sql/log_parent_is_no_revision.sh.
