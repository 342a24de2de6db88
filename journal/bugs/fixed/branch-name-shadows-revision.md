# A branch could have the name of another revision

## Who found it

The model tester of the clients.

## How it showed

With branches named `head` and `origin/main`, merging either name merged nothing.

## Cause

`HEAD` is matched in any case, and a local branch precedes a remote one. Only the exact name `HEAD` was refused.

## Fix

A new branch cannot have either kind of name, and a new remote cannot have the name that starts a local branch's.

## Attempts that failed

None.

## Cost

None.

## Tests

`branch_cannot_take_the_name_of_another_revision` and `clone/branch_name_shadows_revision`.
