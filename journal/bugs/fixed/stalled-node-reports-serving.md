# A follower that could apply nothing was listed as serving

## Who found it

The leads report, by a model.

## How it showed

`remote/follower_without_space_reports_serving`. A follower lacked the space to build a version and answered no read
after the switch, but `remote status` showed no problem.

## Cause

The status knew only about the Raft log and the contact with the leader.

## Fix

A repeated failure to apply an entry, or a failure to copy its chunks, makes the status say that the node does not
serve, with the error.

## Attempts that failed

None.

## Cost

None.

## Tests

The script, which needs a small file system.
