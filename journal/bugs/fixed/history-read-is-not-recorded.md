# A value that was read from `anabranch_history` lost an update

## Who found it

The tester of the clients, a model, gave the lead.

## How it showed

Two clones each read a balance from the row's history and subtracted 10. The equal results merged as one withdrawal.

## Cause

Only scans of stored tables reached the read set.

## Fix

A system table tells which stored rows it reveals. If `before` or `after` is used, a history reads its row, and a diff its tables. That also
counts for the writes of the same statement.

## Attempts that failed

The first version counted the sources of a content key as read in a lone statement. The tester of the fixes, a model, found that
(`content_key_inserts_from_diff_conflict`).

## Cost

Equal concurrent writes conflict after such a read, also if it returned only older values.

## Tests

`cells_that_a_history_or_a_diff_returns_count_as_read` in crates/client/tests/client/system_tables.rs, and the script
sql/read_from_history_loses_update.sh.
