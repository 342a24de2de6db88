# An undeliverable delete blocked a later reference to its row

## Who found it

The independent check with random histories, by a model.

## How it showed

A clone's delete became undeliverable, and the row returned with its next sync. After a second retirement, a new child of that row conflicted.

## Cause

There were two. The rule for rows without lineage counted a graft against all of its descendants, also those that were written after its writes had left the clone. And the test whether
an author had pulled the retirement took a later retirement of a newer version for the first one.

## Fix

An incoming graft counts only if a writing descendant had not pulled the retirement. If the first retirement after an author's entry is that of a newer version, the test looks for an earlier one.

## Attempts that failed

The first change alone left the conflict, which showed the second cause.

## Cost

That search reads the entries back to the previous retirement. It runs only for a commit that descends from a graft.

## Tests

`merge/undeliverable_delete_blocks_later_reference`, and seed 1443 of the model test, which was an expected failure.
