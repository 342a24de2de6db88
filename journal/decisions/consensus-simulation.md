# A deterministic simulation of consensus

## Problem

The fault tests of `consensus` ran on real sockets and real time. A schedule took seconds, a failure could not be
replayed, and no schedule combined disk faults with membership changes. Two rollback faults had passed all of them.

## Options

| Option | Result |
|---|---|
| turmoil, as in openraft's tests | Not built. It leaves tasks to tokio, whose `watch` channel wakes its receivers in a random order. Seeding that needs `--cfg tokio_unstable` for every build of the workspace |
| An own executor on tokio's paused clock | Chosen. It sorts the ready tasks and lets the seed pick one, so the order of wakeups does not matter. Killing or pausing a process is dropping or skipping its tasks |

The crate's threads, random numbers and connections are in one module, `platform`, which unit tests replace. The log's
writer became a function that does one step, so that a thread or a simulated task can drive it. Production code gained
no dynamic dispatch.

Connections are modelled as ordered calls, not as bytes. The transport's framing and TLS therefore stay with the tests
on real sockets, as do races between threads within one poll. The model keeps refused, closed and silent connections
apart, because a faster failover will depend on the difference.

## Cost

A seed simulates 5.7 s on average and takes 56 ms of processor time in the dev profile. About 30% of that is openraft's
validation of its own state, which is worth keeping. The rest of the profile is flat.

## What it found

The first three were already in 0.1.0. The rates are those of the run that first showed each.

| Fault | Seeds | Fix |
|---|---|---|
| When a checkpoint conflicts with a follower's last entries, openraft truncates everything that it has not seen committed since its start, before the checkpoint is durable. A crash in between would forget acknowledged entries. An assertion caught the truncation; no seed hit the crash | 2 in 20,000 | The log keeps the entries that the checkpoint covers |
| A removed leader had the greatest log. The others took it as their floor, but refused to vote for it, so nobody could ever be elected | 2 in 8,000 | A node's log counts toward the floor only as far as it can have counted in a quorum |
| The leader demoted a voter while another's ID was being replaced. The new membership had no quorum, and so could never be changed | 2 in 40,000 | A voter leaves only if a majority of the rest has caught up |
| A change from two voters to one is committed without the departing voter. Its log then vouched for the restored disk of the other | 1 in 60,000, then 1 in 10,000 and 1 in 100,000 after partial fixes | One of two voters takes the precautions of a sole voter |
| A sole voter that was restored with an unused bootstrap marker did not wait for contact | about 1 in 150 | See [old memberships](stale-membership.md) |
| The witness's evidence was a position, and not a committed entry | 1 in 8,000, and 2 in 20,000 | The same |
| A restored sole voter lowered its floor when the peer that had set it shut down | 1 in 40,000 | The evidence stays in force until the node has caught up |

The fourth contradicts [the first safety argument](disk-loss-safety.md), which says that an answering node holds any later
membership. I had assumed that every change passes through a joint membership. openraft skips it when the quorums
already intersect.

Two kinds of failure were faults of the checker. It expected two voters to replace a lost ID, which needs a quorum. It
also counted an entry as kept by a node that had applied it, although a follower can apply an entry before its own write
is durable.

## Result

Seeds 0 to 99,999 pass, in 18 minutes on eight threads of a busy machine. They cover 157 simulated hours and 9.1 million
acknowledged values, with 59,106 rollbacks (28,181 of them to a sole voter), 11,365 empty disks, 11,464 damaged logs,
17,824 power losses of all machines, 9,952 forced recoveries and 4,272 alarms. The run before it failed on one seed.

With the membership of a sole voter trusted again, two nodes apply different values at seed 58. With the witness
in the node's directory, they do at seed 26.

The last faults appeared once in tens of thousands of seeds, so rarer ones may remain. One gap in the schedule is
known: it may restore a node that became the sole voter only after its snapshot, and keep the newer members away from it.
That is a documented limit, but the schedule does not classify it as one, so a later seed could report it.
