# What the fault tests found

## Problem

The product and the checker were written apart and had never met. The aim was at least 200 seeded schedules without a
violation, the same check on separate machines with power loss, and the gap in acknowledgements when the leader fails. The
author of this entry wrote neither. Current results are in `docs/internals/testing.md`.

## The first 100 schedules passed, which said little

I expected integration bugs. Instead the first 100 schedules passed unchanged, so I looked at what they did not reach.

| Gap | Change |
|---|---|
| Nothing showed that a fault had any effect | The injector compares an indicator before and after each fault, and a kind that never takes effect fails the batch |
| 160 syncs never cause a checkpoint, so no log was purged, no checkpoint sent and no chunk read back | Three seeds in five checkpoint every 8 entries, and one of those has no cache |
| No TLS | Three seeds in seven use it. Added after failure 3 |
| Only nodes had full disks | 8% of episodes also fill the clients' disk. This found failures 4 and 5 |
| With 6,000 rows a migration ends before a fault can hit it | `--rows` |
| A host that lost power also lost its driver | `fleet resume` |

No run lost an acknowledged commit or returned wrong rows. Failure 5 is the only wrong answer about a commit.

## Failures of the product

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | 10 of 420 schedules: a node cannot bind its port, or two nodes report as leader | These hosts' ephemeral ports start at 16384, not 32768. An outgoing connection or a proxy took the port of a node that was down. `cluster up` chose ports the same way as `fleet` | Both choose ports below 16384 |
| 2 | Seed 60, five voters: `sync` fails with `invalid_input`, "unknown frame kind 68" | A connection to a closed local port got that port as its source and read its own request. Inferred, not reproduced: the byte at that offset is the token's length, 68 | Such a socket counts as a refused connection |
| 3 | Separate machines: over 250 commands on each cluster fail with `unauthorized` after a power loss | A node that had bound its port but was still starting refused in plaintext. A TLS client took that for a failed handshake, which is not retried | The refusal is sent inside TLS |
| 4 | 10 of 202 schedules: `fetch --follow` exits | It ended at the first `disk_full`, although its own garbage collection may free the space | It retries |
| 5 | Seed 40, five voters: a claim exits with `conflict`, and the next `sync` reports the same conflict | The disk filled between the remote's answer and saving the discard, and the conflict hid that error. The claim stayed in doubt and was sent again, so a claim reported as lost could still have won | A failed save is reported first |
| 6 | Peak load: gaps of 3.2 and 5.4 s among 10 leader failures | A node that had restarted 3 s earlier had a complete log, won the election, and had to replay that log before it could take a push | Below |
| 7 | Peak load: on three of four client hosts, syncs take about 10 s and never recover; stores grow from 0.5 to 2.5 GB until the disk is full | Below | Below |

### A damaged leader blocked its follower

The heavier flips of `../decisions/feature-workload.md` passed 432 schedules once. In the next 432, one did not converge: a rolled-back node
asked the leader 1,068 times for a chunk that was corrupt there. Requests of clients were repaired, but those of peers were not,
to keep two damaged nodes from asking each other in turn. With two more voters down, writes stopped.

| Option | Assessment |
|---|---|
| The follower tries other members | Not built. Parts of a checkpoint exist only on the node that wrote it, and the leader stays damaged |
| **The leader repairs the chunk, with a request that its peers never repair** | If no peer has it, a corrupt chunk makes the leader rejoin. A missing one only makes it transfer the leadership, since the follower may have asked for a collected checkpoint |

My first test deleted the segment with the newest checkpoint. The node then rejoined at its start, which needs the voter that the
test had stopped. Without the repair, the next version of the test passed four times in five, because it flipped bytes of the index.

The 432 schedules then passed. An independent review left two costs, both in time only. With one of five voters paused, catching up
from a leader with 301 flipped bytes took 39 s instead of 2.8 s, since each repair asks the peers in the same order. With the only
intact peer of three paused, the leader started recovery five times in 22 s. And one batch of 50 passing schedules reported damage
582 times, against at most 11 in each other batch. Its logs were gone, and the same seeds reported it once when run again, so the
cause is not known.

### 6: a leader that is still replaying

Raft ranks candidates by their logs, not by what they have applied. One option was to keep a replaying node from
campaigning. But its log may be the longest, and then nobody can win until it has finished or a timer lets it. Instead it
wins, and if after 75 ms it has not applied what is committed, it transfers the leadership to a voter that has. If none has,
it goes on leading. In a repeat of the run, the longest of the same 10 gaps was 0.76 s. I built only this option.

### 7: every waiter took over

One process advances a shared store while the others wait on a lock. So that a paused holder blocks nobody, a waiter did the
work itself after about 0.5 s. At the second schema switch the hosts were saturated, the holder was slow, and all 34 waiters
timed out together. That multiplied the work and the writes, which kept the next holder slow. A waiter also needed the lock
even after the holder had applied its entries.

Waiters now return as soon as the store has their entries, and after a timeout they move to a second lock, so one of them
takes over. In a repeat of the run, stores ended at 0.4 to 0.7 GB and every host recovered. The hosts were still too small:
the median sync of the slowest took 1 to 3 s for 100 s after the switch, and it finished 155 s after the schedule ended.

## Failures of the test

No check was changed. These changes are in the driver or the planted faults.

| Symptom | Cause | Change |
|---|---|---|
| `status` of a just copied clone fails with `disk_full`, which ends the run | A copy must write its new ID. A typed error during a fault is allowed, but the driver took any failure of `status` or `clone` as fatal | Both are repeated for up to 30 s, after `unavailable` or `disk_full` only |
| "The migrator finished before each of 8 attempts to kill it" | A full disk ended all eight first | Such an attempt is repeated |
| Seed 3: the host's last commit fails with `disk_full` | The episodes ran late, and the clients' disk was still full. That commit cannot be repeated, because it increments a counter | It waits for the end of the fault schedule |
| Seed 58: "cloning ended 0.0 s after --start-time" | A thread started 300 ms late. The check is meant for a start time that several hosts share | Only `fleet host` makes that check |
| `acknowledge-before-quorum` breaks the set-up | It also acknowledged the creation of the database early | It affects only pushes after a branch's first |

## Measuring the gap

My first definition was the longest time between the ends of two successful syncs. At peak load it gave 0.04 to 0.16 s for
elections that take 0.7 s: busy clients were still applying answers from before the fault. The gap is now the longest time from
the start of a push until the end of the first push that started no earlier. It includes one whole sync, so it errs upward.
The "longest acknowledgement gap" of an ordinary `fleet` report still uses ends, and is too low on a saturated host.

## Not tested

- What `../decisions/feature-workload.md` lists as left out. That entry adds membership changes, branches and conflict resolution.
- Power loss on the host that runs the rollout, torn sectors on real machines, and slow disks.
- A leader that lacks a chunk which no peer has, and so transfers its leadership.
- The late-quorum history of `../decisions/disk-loss-safety.md` is still only argued.

## The check of 0.1.0

These 432 schedules passed at commit `510dbd8`, in a release build on 8-core AMD EPYC virtual machines, 4 at a time (2 with
600,000 rows). Of their 3,643 faults, 3,457 took effect, and at least 164 of each kind. Nodes started recovery 1,359 times,
installed 794 checkpoints and repaired 2,911 chunks.

| Options of `fleet faults` | `--voters` |
|---|---|
| `--seeds 0..200` | 3 and 5 |
| `--seeds 0..16 --rows 600000 --duration 30` | 3 and 5 |

## Power loss on separate machines, and the injected bugs

At commit `510dbd8`, every check passed for three voters and for five, each on its own virtual machine, with TLS and
`checkpoint_entry_count = 300`. Each cluster had 600,000 rows, 50 syncs a second and two client hosts, each with a shared store
of 34 clones. The hosts of the five voters used `--follow`. `fleet features` ran on a second database of each cluster. These
faults occurred during the 180 seconds of each rollout. A power loss killed all processes and dropped unsynced writes; it did
not tear sectors.

| Fault | Count |
|---|---|
| Power loss on a minority: one node of three, one or two of five; four included the leader | 8 |
| Power loss on all nodes | 4 |
| Power loss on a client host | 4 |
| Partition; four were one-way, and two also divided the clients | 8 |

| Name | Check that must fail | Seeds of 20 that caught it |
|---|---|---|
| `acknowledge-before-quorum` | An acknowledged commit survives | 16 |
| `stale-read` | It is in every later pull | 16 |
| `accept-old-client` | An old client is refused and never merged | 18 |
