# A store kept the result of every aborted migration

## Who found it

The independent check of rollouts at the limits, by a model.

## How it showed

`storage/store_keeps_results_of_aborted_migrations`: 7 times the size after six aborts and `gc`.

## Cause

An abort discarded only an unfinished run. A result stayed until all clones had reached a published version of that number.

## Fix

The abort removes the result, unless the remote has staged that migration or a mirror of the store has it.

## Cost

Applying the same file again after an abort runs it again.

## Tests

The script.
