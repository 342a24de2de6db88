# Testing the changes of garbage collection

A model that had written none of them read 82880d24, c020b7e2, 3d72505f, 4e37956b, 8208670d and 4df88653, and tested the release build of 86ec45c4 for about 20 minutes.
It found no bug that they caused, and fixed one older bug. Nobody else has checked that fix.

## Runs

| Run | Result |
|---|---|
| 65 shutdowns of an ext4 image without a log flush, 48 of which interrupted `gc`, on clones of 300,000 and 900,000 rows | No wrong row. [**`verify` reported a false loss**](../bugs/fixed/verify-reports-loss-after-power-loss.md) three times |
| 35 such shutdowns of a single node, each just after a collection had removed a segment, with 119 to 762 MiB free | No acknowledged push was lost |
| Three nodes with 12 kills and pauses and 36 collections, beside 23 rewrites and cancelled upgrades, 111 clones, 111 lazy clones, 45 backups and 719 small pushes | No failed command, wrong row or lost push |
| Exports that stall for 125 s in a clone's own store, a shared store and a lazy clone, beside rewrites and killed collectors, in three rounds | Each returned one snapshot |
| A bulk push, a clone and a backup that are paused for over 130 s, in two rounds, one with a restart of the node | All finished with the right rows |
| 37 rekeys with 96 kills, resumed with other thread counts and memory limits, with killed collections in between | Each had the root hash of an uninterrupted rekey |
| 68 random schedules of migrations, forced retirements, branches and unpushed work in idle clones, each on a collected and an uncollected store | One difference, which is described below |
| 34 such schedules beside a collector that runs continuously, with fetch daemons or on a store that 7ea545e6 had created | No difference in outcomes or synced rows |
| 28 copies and 14 restores of clones that d29060c and 96a49a3 had written, and 114 restores of those of 7ea545e6 and 86ec45c4 | No loss. Eleven further restores failed because `rsync` skipped a state file with the same size and second, which `--ignore-times` prevents |
| A shared store that fills its disk with history beside a long reader | Pulls fail with `disk_full`, and the clones stay intact |
| Three seeds of `fleet faults` with 60,000 rows | No violation |

Only a clone's current branch counts as its version. Since 8208670d, a collection can therefore remove the mirror of another branch's retired version. That branch then misses the mirror's last commits
before it migrates, so a migration fills a local table from the rows of its last pull. Its synced rows are the same.

## Leads

- On a disk with no free byte, `gc` succeeded without freeing any of 221 MiB of garbage, because every segment had live records. Live data took three quarters of that disk.
- If two collections of a node overlap, the second can remove a segment of the first that the shared view has never opened. A request on an older state could then miss a chunk within its 20 s. This was only read.
- The background collector of a deleted clone wrote `deferred-removal` into a new copy at the same path, which made `cp` report an existing file. The copy was intact.
- Not tried: a node's collection on a completely full disk, a killed fetch daemon, and stores above 2 GiB, where the sixteenth applies.
