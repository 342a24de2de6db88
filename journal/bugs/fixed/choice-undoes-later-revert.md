# An earlier choice undid a revert that was made during the stopped merge

## Who found it

The independent check of merges, by a model.

## How it showed

After `resolve --ours` for a delete, the user reverted that delete and resolved another row. The row was deleted again.

## Cause

The choices outlasted every later commit. The resolving commit descends from the revert, so its confirmation won.

## Fix

The choices end when a later commit amends a write, and their conflicts are listed again.

## Cost

A revert of unrelated rows also ends them.

## Tests

The script merge/earlier_choice_undoes_revert_during_stopped_merge.sh.
