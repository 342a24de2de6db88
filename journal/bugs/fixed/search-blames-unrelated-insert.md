# `ours` discarded an unrelated insert when a retired write caused the conflict

## Who found it

Seed 3676 of the command model.

## How it showed

A delete conflicted with a child that a retired version had inserted. `ours` cannot win that conflict, but it first discarded the insert of an identical event. The retirement was not forced.

## Cause

No losing write on the conflict's rows ended it, so the search tried all others. Discarding that insert caused a conflict that stopped the trial before the constraints were checked,
and the search took the absence of the sought conflict for its end.

## Fix

If a version is retired, the search among all writes accepts only a trial that reaches the step of the sought conflict. `theirs` in a sync is exempt, because the remote's rows have no conflict,
so some of our writes must be the cause.

## Attempts that failed

4f239d2e applied that rule to every search. It changed what a choice against a move keeps, and four tests in `resolutions` failed, one of them with a missing increment. 0c5b9279 reverted it.
The search among the writes of the conflict's own rows needs the stopped trials, and cannot select an unrelated row.

## Tests

Seed 3676 in `commands_that_need_a_hint_or_met_a_fixed_bug_pass`.
