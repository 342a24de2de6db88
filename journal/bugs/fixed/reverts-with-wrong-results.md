# Reverts succeeded without effect, or redirected a child

## Who found it

The token model, as properties 5 and 2.

## How it showed

- The revert of an insert or of a reference left it visible if a resolution had retracted the write but kept its values.
- The revert of the key update that had brought a parent back gave a concurrent child to another row.

## Cause

A revert relies on the merge to report the writes that depend on it. The merge sees no change in a write
that is retracted already, and it does not look for a reference whose author never had the undone key update.

## Fix

`revert` refuses these cases with `conflict`. It recognizes a row that a resolution inserted again by its cells, so it misses one that was edited in between.
The check for children covers only those that the clone has pulled, at the version of the key update.

## Cost

The revert of a key update looks up the writes to each child of a reused key. No format and no merge rule changed.

## Tests

`revert_of_a_key_update_is_refused_if_a_concurrent_child_would_pass_to_another_row`, and the histories `revert_misses_*` in `model/tokens/fixed_bugs`.
