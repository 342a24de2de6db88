# The parent of a kept branch's tip has each replayed commit twice

## Who found it

[The test of the fixes of keys and cascades](../../checks/testing-the-fixes-of-keys-and-cascades.md), by a model, with a generator of commuting writes.

## How it shows

`migration/parent_of_kept_branch_doubles_replayed_increment`: after `migrate abort`, a branch that starts at `aborted-migration-2~1` has a replayed increment twice.
The tip of the kept branch and the current branch are right.

## Cause

The kept branch has the copies, the originals, and a last commit that retracts the originals. A revision that leaves out that commit has both.

## What to try

A selection of commits could keep the retraction whenever it has an original and its copy, or refuse such a revision. It was not attempted.
