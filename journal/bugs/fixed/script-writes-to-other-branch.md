# A script wrote to the branch that another process had switched to

## Who found it

The model tester of the clients.

## How it showed

With two processes on one clone, about 8% of the scripts `SELECT anabranch_switch('x'); INSERT ...` committed to the other branch.

## Cause

A version control function releases the clone's lock, and the script continued on whichever branch was current afterwards.

## Fix

The script fails with a serialization error unless it continues on the expected branch.

## Attempts that failed

None.

## Cost

Such a script must be repeated.

## Tests

`script_writes_only_to_the_branch_that_it_switched_to` and `sql/script_after_switch_writes_other_branch`.
