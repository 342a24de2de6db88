# `resolve` decided conflicts that it had not listed

## Who found it

The [token model](../../decisions/model-test.md#the-token-model), in seeds 1087, 1672, 2582 and 2992.

## How it showed

- A losing row returned to a UNIQUE value that a third row had taken, and that row was discarded
  (`former_unique_value_discards_unlisted_row`).
- A restored key update discarded the row that had taken its new key (`restored_key_update_discards_unlisted_row`), or undid the
  delete of a child.
- The losing key update of a child undid an unrelated key update of its parent in the same commit.

## Cause

A `unique` conflict counted as listed by its first row alone. The other conflicts counted as dependent on the first choice.

## Fix

A `unique` conflict is listed only with all of its rows. The other conflicts are listed next, and need a choice of their own.
`--on-conflict ours` stops before it discards the row that has taken a restored key.

## Attempts that failed

None.

## Cost

One more `resolve` in those cases.

## Tests

The two scripts, and `crates/client/tests/client/undone_key_updates.rs`.
