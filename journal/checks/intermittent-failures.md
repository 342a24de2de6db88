# Two intermittent failures of CI

## `follower_catches_up_from_a_leader_with_corrupt_or_missing_chunks`

It failed in two ways, each in the test's setup. In 520 runs under load, only the second showed, once.

| Failure | Cause | Evidence | Change |
|---|---|---|---|
| The damaged node had repaired no chunk | An election during the catch-up let the follower copy from the intact node | Making the intact node the leader gives the same failure | A cluster whose term changed does not count, and the test fails if five in a row do not. The follower's rows are checked in each |
| The cluster never served | Probably no checkpoint had followed the collection, so the removed segment had the damaged node's newest one. It then had to rejoin while the third voter was down | Its status named a missing chunk that its peer lacked too. The cause was not reproduced | The test writes until the node has a newer checkpoint |

## `fleet faults`, seeds 2 and 5

`clone` failed for 30 s with "the peer did not respond". That run completed a third of the usual operations. Sixty schedules on a machine
with a load average of up to 278 had no violation. Freezing the file system of all nodes for 45 s gave the same failed checks and the same
message, so the disk had most likely stalled. No cluster can serve without a disk, so the test is unchanged. CI now waits for the writeback
of its builds before the fault tests.

## A further cause in the damaged leader's test

On an overloaded machine the test still failed in 7 of 60 runs, with no chunk repaired. The first guess was that its writes had made the
damaged chunks unreachable, but writing one row only gave 19 failures in 100. The logs of 30 runs showed the cause: in 9 of the 10 failures
the follower had installed no checkpoint. A purge of the log waits for the append that is in flight to the stopped follower, so that
follower could still replay the log. It then fetches only the primary tree, and the damaged part of the segment is never read. The test
now counts only a cluster whose follower has installed a checkpoint. Every cluster must still deliver the whole head.

## The disk load of the client's tests

In one run of CI, the builds and all earlier tests took 8 minutes, and the 895 tests of `crates/client` then took 30. Small tests ran for over a
minute, and four with large requests failed because their node [did not respond](../bugs/fixed/slow-node-is-never-reached.md). These tests start a new remote for
each case of their matrices. While they ran for 9 minutes on another machine, beside builds and testers, its disk received 145 GB, 1.1 million flushes and
750,000 discards. So a slow disk is the likely cause, though the disk of that run was not observed.

`Remote` now keeps its node and its clones in `/dev/shm`. In its first version the tests then wrote 2.4 GB to the disk. No timeout, workload or assertion changed. None of these
tests depends on a real sync: those of power losses and full disks inject them through the `FileSystem` trait. A model tester found
that a tmpfs never reuses an inode number, which weakened the tests that replace a clone's files, so those clones and all of the tracker's schema are on the disk again. The tests of the other crates, the
scripts and `fleet` still use the disk.

## Two tests of the remote on a busy host

Both failed once, in one run whose tests of `crates/server` took twice their usual time. The host withheld about 10% of the processor time just afterwards.

`mutated_requests_neither_stop_nor_damage_any_node` asked a former leader for a fence after an election. It now starts again on a new cluster if the term has
risen, and fails after five. Its seed is fixed, so a mutation that always deposes the leader still fails it; one that does so only sometimes can pass. Following the new leader instead was judged weaker by a model tester.

In `follower_catches_up_from_a_leader_with_corrupt_or_missing_chunks`, the follower had the whole head, but the damaged leader had repaired no chunk. That did
not repeat in 313 runs, and its cause is not known. Trying another cluster if the damaged node served its head without a repair was judged weaker, so the test is unchanged.

## A search on a machine with a load average of 100 to 400

Eight checkouts built and tested on 32 cores meanwhile. No limit, seed or workload was changed.

| Test | Result |
|---|---|
| The 2,275 untimed Rust tests, once | All passed |
| The untimed scripts, once | One lost its node to [a signal of another run](../bugs/fixed/script-runner-signals-reused-process-id.md). `merge/branch_merge_memory_grows_with_commit_count` exceeded 300 s near the peak of the load. Eight others lacked the current Python package or the examples |
| The host fault run, 11 seeds of each of CI's two configurations | No violation |
| `follower_catches_up_from_a_leader_with_corrupt_or_missing_chunks`, 180 runs | All passed |
| `mutated_requests_neither_stop_nor_damage_any_node`, 20 runs | All passed |
| `fleet faults --rotate`, seeds 3 and 4, which had timed out at a load of 200 | Both passed at about 370 |

The one run in which the damaged leader repaired nothing is still unexplained. The guess was that a checkpoint during the collection leaves a second copy of the rows, which
needs no repair. Forcing a checkpoint before or during the collection refuted that: in 24 runs the leader always repaired at least 16 chunks, as it usually does. A second collection just before the damage
made the cluster unable to serve in 8 of 12 runs, probably because the removed segment then has the newest checkpoint, which supports the second row of the first table.

The scripts and `fleet` still use the disk. A tmpfs would make them independent of a stalled disk, but it changes the timing of their faults and never reuses an inode number, so they stay there.
