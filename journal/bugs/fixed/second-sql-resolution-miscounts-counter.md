# A second `resolve --sql` stored a wrong counter

## Who found it

A model that tested the merge core through the command line.

## How it showed

`SET views = 50` stored 40 if a choice between two `resolve --sql` commands had retracted 10.

## Cause

The second write replaced the new value of the first and kept its outdated previous value.

## Fix

The previous value is computed again, as the merged value without the first difference.

## Attempts that failed

Doing that for every resolving write counted an increment twice when a choice wrote one moved row twice without a merge in between.

## Cost

None is known.

## Tests

`second_statement_assigns_a_counter_that_a_choice_has_changed`, and the script `merge/second_sql_resolution_miscounts_counter`.
