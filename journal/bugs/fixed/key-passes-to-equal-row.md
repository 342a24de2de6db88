# A key that passed to a row with equal cells often had no write

## Who found it

The testers of the fix for key updates, which are models. The tester of the core found the last script.

## How it showed

- `long_shift_of_equal_rows_takes_update`: after `SET id = id + 1` on 3,000 equal rows, a concurrent update changed a neighbor.
- `key_swap_in_table_of_keys_redirects_child`: a new child changed its parent.
- `renumbered_uncommitted_insert_marks_pulled_row`: a pulled row got such a write although it had never moved, which caused a false conflict.

## Cause

The write gave a cell outside the key its own value, and a table of keys has none. It was made for the keys that the read log
marked individually, which ends at about 1,000 key updates. The log also survived a pull, with the marks of keys that were now another row's.

## Fix

The write names the first key column. A statement compares each row that it writes under a marked key with the committed row, and the
log keeps the equal ones whatever their number. A pull rebuilds the log from the writes of the uncommitted changes.

## Attempts that failed

Keeping ranges of moved keys was rejected on paper: a few thousand scattered keys would mark most of a large table.

## Cost

One more row lookup for each write under a marked key; not measured. A commit can pass at most 16 MiB of keys to equal rows, and a
statement beyond that fails with `limit`. Beyond about 1,000 key updates, a row that returns to its own key also counts as moved.
If a statement leaves every table as it was, it still writes nothing, and a concurrent write merges as if it had followed.

## Tests

`crates/client/tests/client/former_keys.rs` and the three scripts.
