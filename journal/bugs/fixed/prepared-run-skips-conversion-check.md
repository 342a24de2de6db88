# A stored run skipped the check of a type change

## Who found it

The independent check of migrations, by a model. The variant with two clones was found by reading the first fix.

## How it showed

`migration/prepare_disables_lossless_conversion`: after `migrate --from DIRECTORY --prepare`, `migrate` turned `'01234'` into 1234 without an error.
`migration/stored_run_skips_conversion_check`: so it did after another clone of the store had prepared the same migration from a branch.

## Cause

A new migration has a strict plan, which rejects text that loses digits. An applied one has a lenient plan with the same hashes. `--prepare` used the lenient one, and the strict one took any result or checkpoint of the store.

## Fix

`--prepare` compiles an unpublished file strictly. A hint file names the last result that a strict plan has written, and a strict plan takes no other. Its steps also have checkpoints of their own.
A lenient plan still takes either result. Propagating a checked result checks the rows that differ.

## Attempts that failed

A flag in the run was rejected on paper, because it changes a stored format. A lost hint only repeats the run.

## Cost

A new migration with such a conversion runs again if the store has only a lenient result, and replaces that.

## Tests

Both scripts, and `strict_conversion_takes_no_checkpoint_of_the_lenient_one`.
