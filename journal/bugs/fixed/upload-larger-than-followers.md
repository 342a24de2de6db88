# An upload that only the leader had room for stopped all databases

## Who found it

The tester of the operator's tools, a model.

## How it showed

`restore_larger_than_followers_stops_cluster`. A restore filled both followers' disks, and every later push to any
database timed out, also after restarts.

## Cause

The leader asked the followers to copy the chunks, but counted a failure as a success and proposed the entry anyway. No
follower could acknowledge it, and all later entries waited behind it.

## Fix

The request fails unless a majority has made its copy, with `disk_full` if that is the only cause. A follower stops such
a copy at the same margin of 128 MiB as the leader.

## Attempts that failed

None.

## Cost

A bulk push is refused while a majority has less than 128 MiB free.

## Tests

The script, which needs small file systems.
