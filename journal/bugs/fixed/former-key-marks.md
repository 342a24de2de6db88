# The marks of former keys did not tell which keys had changed rows

## Who found it

The testers of the fix for key updates, which are models. The model that fixed it found the second case by reading the code.

## How it showed

- `temporary_key_retracts_unrelated_updates`: a row that returned to its key conflicted falsely.
- After `DELETE ... WHERE id = 1; UPDATE ... SET id = id - 1`, key 1 had an ordinary update, so a concurrent update reached another row.
- A key that passed to a row with equal cells had no write at all.

## Cause

The read log marked each key that a row had left, and nothing else.

## Fix

The log also marks the key that a row takes, and follows each moved row back to its original key. A row that is back has no mark.
A marked key without a net change gets a write of an unchanged cell. Undoing a reuse also undoes the `ON DELETE` actions of the
row that had the key.

## Attempts that failed

None.

## Cost

The working set stores the original keys. Each key update takes one more entry of the log, so all writes to a table count as key
updates from about 1,000 of them on, instead of about 2,000.

## Still open

- If a later transaction gives a vacated key another `MERGE SUM` value, the earlier edits become a commit of their own. The temporary
  keys then count as key updates, and conflict.

## Tests

`crates/client/tests/client/former_keys.rs` and the script.
