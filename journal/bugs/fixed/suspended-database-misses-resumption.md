# A script ran twice in a database that was suspended during a forced recovery

## Who found it

A model that tested [the recovery of a damaged survivor](recovery-waits-for-lost-chunks.md), by reading what the first round after a recovery does.

## How it showed

A script ran only on the voters that were then lost, and its reply was lost too. The survivor lacked a file, so it had suspended that database when `cluster recover` resumed it.
The operator put the file back, and another clone delivered the script's commit with `push --recover`. The next sync of the script's clone ran it again, and a counter was 2 instead of 1.

## Cause

The first round after a recovery marks where each log resumes, so that a repeated script without a record ends as `in_doubt`. It marked only the served databases.
A damaged survivor could not be recovered before, which had made a suspended one rare at that moment.

## Fix

That round also marks the suspended databases. The command joins their backlog, as it would on a follower, so it takes effect at the end of the surviving log.

## Attempts that failed

None.

## Cost

The round writes one chunk for each suspended database. If the disk refuses that, the round's requests fail, and the next round tries again.

## Tests

`remote/script_runs_twice_in_database_suspended_during_recovery`, which fails without the fix.
