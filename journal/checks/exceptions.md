# Verdicts on the exceptions to the promises

A model listed the exceptions that the manual of f550863 made to its promises, and marked those that mean a loss, a wrong answer, a crash,
a hang or a leak. "Declared" is the stated effect of what the user declared or typed. The verdicts come from the fixes, the scripts and the
manual. The exceptions without a fix were not tested again.

| Entry | Exception | Verdict |
|---|---|---|
| EXC-1 | Opposite resolutions of a `moved` conflict lose an update | [Fixed](../bugs/fixed/undone-move-loses-updates.md) |
| EXC-2 | A kill after a failed `fdatasync` leaves chunks that seem durable | [Fixed](../bugs/fixed/record-trusted-after-failed-sync.md) |
| EXC-3, 16 | Two disks that are emptied or rolled back together lose a write | [Impossible to detect](../bugs/open/undetectable-losses.md) |
| EXC-4 | Commits of a retired version are never merged | Declared with `--force`. They stay on a branch, and the error names each |
| EXC-5 | A late commit that writes an input of an irreproducible migration is never merged | Impossible without the wrong function of 0.1.0. It stays on a branch |
| EXC-11 | A late write to a dropped column has no effect | Declared with `DROP COLUMN` |
| EXC-17, 18 | A restored sole voter, or a restored memory snapshot | [Impossible to detect](../bugs/open/undetectable-losses.md) |
| EXC-19 | A node forgets that its last entries were committed, or is 1,024 leaders behind | The first is [impossible to avoid](../bugs/open/undetectable-losses.md). The bound is open |
| EXC-22 | With one of three voters down, a rebooted voter waits | Impossible without risking an acknowledged write, because a reboot looks like a rollback |
| EXC-25 | A waiting pull misses an acknowledgement | [Fixed](../bugs/fixed/waiting-pull-without-barrier.md). `GetNodeStatus` describes one node by design |
| EXC-29 | `cluster recover` loses pushes | Declared with `--accept-data-loss` |
| EXC-30 | A chunk is lost on every node | Impossible to fix: no copy exists. The requests fail, and none gets a wrong answer |
| EXC-35 | A push is not checked against a staged migration | [Fixed](../bugs/fixed/new-leader-skips-staged-check.md) for a new leader. [Open](../bugs/open/recomputed-migration-is-not-staged.md) for a recomputed migration, whose switch then fails and changes nothing |
| EXC-36 | A node of 0.1.0 refuses to start after the upgrade | [Fixed](../bugs/fixed/unstored-switch.md) |
| EXC-37 | An unforced retirement knows only each clone's last report | Impossible: an offline clone cannot be asked. Its work stays on a branch |
| EXC-38 | `migrate abort` replays a resolution without its increments | [Fixed](../bugs/fixed/abort-of-conflicting-commits.md) |
| EXC-40 | A wrong result that 0.1.0 published stays | Impossible without changing released root hashes. `remote status` lists it |
| EXC-41 | A column that an earlier migration numbered becomes a key | [Fixed](../bugs/fixed/late-commit-redirects-key.md): the late commit conflicts |
| EXC-42 | Rows that collide in one key exceed the memory limit | [Fixed](../bugs/fixed/colliding-rows-exceed-memory.md) |
| EXC-50 | A write or a pull discards the resolutions of a stopped merge | [Open](../bugs/fixed/write-discards-partial-resolution.md). No commit is lost, and the conflicts are listed again |
| EXC-52 | `reset` of a commit that a copy has pushed | [Fixed](../bugs/fixed/commit-applies-twice-after-reset.md) |
| EXC-54 | Two inserts fuse under `KEEP` | [Fixed](../bugs/fixed/referenced-rows-fuse.md). An edit from before a move is still refused by `revert` |
| EXC-55 | A counter drifts from its count | Declared with `MERGE SUM` |
| EXC-58 | A write at a retired version cannot be retracted | Open. `revert` refuses it, and a resolution writes the winning row again |
| EXC-60 | Two clones give one row different keys | [Fixed](../bugs/fixed/key-update-merges-by-key.md) |
| EXC-62 | A statement keeps changed keys in memory without a bound | [Open](../bugs/open/cascade-holds-changed-keys.md) |
| EXC-63 | A clone holds all commits of one merge in memory | [Fixed](../bugs/fixed/merge-holds-all-commits.md) without conflicts, and [open](../bugs/open/long-backlog-memory.md) with one |
| EXC-68 | `serve` returns the rows of a deleted clone | The text was wrong: reads fail |
| EXC-69 | A cancel request does not stop a wait, DDL or a version control function | [Fixed](../bugs/fixed/cancelled-lock-wait.md) for the wait. Open for the others |
| EXC-73 | A `Repository` method waits for a transaction on its own thread | Open, and stated in the library's manual |
| EXC-80 | A clone that the collector cannot see loses its shared data after its lease | Impossible to tell from a deleted clone. It downloads the data again, and keeps its own work |
| EXC-81 | After a reboot, an unreadable clone's lease keeps older data | Open. It costs disk space until the lease ends |
| EXC-82 | A paused writer stops garbage collection | Open. Collecting anyway could remove what that writer is about to publish |
| EXC-83 | A view of 0.1.0 with a refused comparison fails | Intended: it gave wrong rows. The changelog has the upgrade step |
| EXC-84 | A branch that `migrate abort` of 0.1.0 kept repeats its commits | [Fixed](../bugs/fixed/released-abort-branch-repeats-commit.md) |
| EXC-85 | Restoring a store in place rolls back unconverted clones of 0.1.0 | Impossible: their state is in the store. The changelog has the upgrade step |

## Admitted bugs that had no script

| Entry | Bug | Verdict |
|---|---|---|
| K16 | Wrong results of 0.1.0 stay | As EXC-40 |
| K19 | Documented rules drop a value | Declared, as EXC-11 and 55. The comparisons as text are [fixed](../bugs/fixed/literal-compared-by-spelling.md), and EXC-50 is open |
| K20 to K23 | Losses after rollbacks or with two bad disks | [The limits of detection](../bugs/open/undetectable-losses.md) |
| K30 | A paused writer lets a store grow | As EXC-82, and a stated limit |
| K32 | Some failures stop the cluster until an operator acts | As EXC-22 and 30. Continuing could lose an acknowledged write |
| K34 | A SIGBUS of `gc`, and a burst of damage reports | Neither was reproduced as reported. [The first](../decisions/file-permissions.md#mappings-on-a-full-disk) and [the second](fault-testing.md) have what was tried |
| K38 | A recomputed step stalls other syncs | A stated limit |
