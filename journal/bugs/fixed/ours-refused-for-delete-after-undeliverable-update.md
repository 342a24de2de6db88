# `--ours` was refused for a delete after an undeliverable update

## Who found it

The independent check with random histories, by a model.

## How it showed

A clone updated a row, migrated, and deleted the row. After a forced retirement the delete conflicted, because it builds on the update, and `resolve --ours` was refused.

## Cause

The other side has no write to discard, and a choice repeated the winning write only for a `cell` conflict.

## Fix

The choice repeats the delete if the row is proved to be the one that its author meant: the omitted writes only update its cells, no write or migration changes its key, and the other side has not written it.

## Attempts that failed

Repeating every winning delete was rejected on paper. After an undeliverable exchange of keys it would delete another row.

## Cost

The conflict remains, and so does the refusal for a key change or for a table that a migration has rekeyed. `--theirs` and `--sql` resolve those.

## Tests

`merge/ours_is_refused_for_delete_after_undeliverable_update`.
