# Two SQL resolutions of one conflict both changed a counter

## Who found it

The tester of the core, a model.

## How it showed

A budget of 100 lost 70 and 60. Two branches each resolved the CHECK conflict with `SET budget = 0`, and their merge gave 30.

## Cause

An update of a `MERGE SUM` cell is a difference, and nothing told that two of them corrected the same violation.

## Fix

An SQL resolution that updates a counter confirms the conflicting writes of its own side, and in a branch merge also the newest
ones of the other side. Two concurrent resolutions that confirm one write and update one counter are a `cell` conflict. A choice
undoes only the difference of the losing resolution. Resolutions of different conflicts still add up.

## Attempts that failed

None. Writing the whole row was rejected on paper, because it would conflict with every concurrent update of that row. Counting
equal differences once would lose an increment where two different conflicts share a write.

## Cost

Equal resolutions of this kind need a choice, and either side gives the same rows. Resolutions of earlier releases confirm nothing
and merge as before.

## Tests

`two_resolutions_of_one_conflict_do_not_both_change_a_counter` and `resolutions_of_different_conflicts_both_change_a_counter` in
crates/client/tests/client/resolution_writes.rs, and the script merge/equal_sql_resolutions_of_counter_count_twice.sh.
