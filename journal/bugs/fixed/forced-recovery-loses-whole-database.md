# The clones of a database that a forced recovery had lost could not push

## Who found it

A model that tested the recovery of clusters.

## How it showed

The surviving log ended before the creation of a database. `push --recover` failed with `not_found` in all of its clones, although the manual says that it delivers such pushes again.

## Cause

A push created a database only for a remote without a recorded ID, and only with a new ID, which the other clones would refuse.

## Fix

`push --recover` sends `RecoverDatabase`, which creates the database with its former ID and marks its log as resumed, so that no script runs twice. It needs an admin token.
The remote refuses it unless it has had a forced recovery, because the database was otherwise deleted or awaits a restore. It also refuses it if a database of another name has that ID.
After a forced recovery, it cannot tell a lost database from a deleted one, so the admin's `--recover` decides.

## Attempts that failed

Sending `CreateDatabase` with the recorded ID was rejected without code. It would revive deleted databases on any cluster, and would not record that requests may have been lost.

## Cost

The protocol has one more change. A recovery of a missing branch makes one more request.

## Tests

`remote/forced_recovery_strands_clones_of_lost_database` and `remote/recovery_of_database_needs_evidence_of_loss`.
