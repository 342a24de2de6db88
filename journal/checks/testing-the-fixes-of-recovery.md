# Testing the fixes of recovery, of the collector's tag and of held pushes

## Question

Do the fixes of stores and recovery from `b40f63f4` to `927e10a7` hold, and those of retries and held pushes (`43a752a3`, `7a35208a`)? Are the tests that changed beside them as strict as before?

## Method

A model that wrote none of these changes read them, and ran the unchanged debug build as separate processes for half an hour, on a loaded machine.

## Results

It found two bugs, and both are fixed: [a script ran twice](../bugs/fixed/suspended-database-misses-resumption.md), and [held scripts and large pushes took all slots](../bugs/fixed/held-scripts-and-large-pushes-take-all-slots.md).
These runs found no other:

| Change | Runs |
|---|---|
| The collector's tag | 321 random restores in place among about 1,000 steps kept the rows of their backups. Under 3,121 small writes beside bulk ones, a store of 10 MB stayed within 20 MB |
| Damaged survivors | Eight recoveries had a lost file or a wrong byte, with and without a checkpoint, a migration or a second survivor. No row was missing once an intact node had returned |
| A lost database | Seven recoveries had branches, bulk commits, short logs, a retired version or a script in doubt. Tokens of another database or of some branches were refused, and created nothing |
| The daemon's cache | `verify` passed after 1,800 commits. Compared with an earlier release build, a batch of one row read 38 to 67 kB instead of 10 to 20 kB, and the peak memory was 39 MB instead of 67 MB |
| A damaged clone at a retired version | Nine kinds of clone had a wrong byte, no store or no damage. None lost a commit or a local row |
| The retry timeout | With paused nodes, a sync failed within a second after its timeout, as before |
| The run at a switch | The upgrade finished with the right rows after a stop or a pause of the leader, after a cancellation and a new start, and with 50 MB free on the leader |

## The changed tests

| Test | Verdict |
|---|---|
| `remote/damaged_database_blocks_recovery_of_sole_survivor` | Accepted. Its assertion and its 30 s are unchanged, it passed three runs, and the build before the fix fails it. The former setup could delete the database that it required to survive. A former leader as the survivor is no longer tested with a lost file |
| The [seven checks](strictness-of-the-host-fault-test.md) of the host fault test and of CI | Accepted against `7ea545e6`. Ten shared agents make every observation, `total_error` applies from version 3, `get_outcome` is the same function, the final clone has one attempt and a daemon, each of the 15 former corruptions has a counterpart that is as small, and the installation is the same command. The checker detected all 41 corruptions, and a new seed passed |
| `release/earlier_release_refuses_newer_files` | Accepted. The three older releases have the same assertions as before, and the run passed. For `7ea545e6` it accepts both a refusal and a restore with the same root hash, and does not sync a converted clone with that build's node |
| `expire_roots` | Accepted. No assertion changed, and the test now has the checkpoint that made it fail. The longer deadline bounds only the helper's wait for a lock |
| `reserve_ports` | Accepted. No assertion, limit or workload changed. For a user other than root, a script under `unshare -r` has the user ID 0 and so another directory of locks, as it had before |

## Leads without a test

- If two survivors have equal logs and `cluster recover` asks the one without a checkpoint, it calls that log the newest and suggests a backup. The same command for the other node succeeds.
- While other nodes are down, a sync of a suspended database names a refused connection, and not the suspension.
- `migrate --from` fails in a damaged clone at a retired version. The hints lead to a plain `migrate`, which succeeds.
- A `push --recover` that stops with a conflict leaves the database that it has created, so a later `restore` needs `remote delete-database`. The `not_found` of a lost database has no hint.
- The retry timeout starts again only once, so a push that has twice waited long and been answered `Busy` can still fail at a failover. This was only read.
