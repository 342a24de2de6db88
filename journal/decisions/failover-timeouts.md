# Failover in under a second without spurious elections

**Superseded in part.** These timeouts remain as the upper bound, and [a failed leader is usually replaced sooner](fast-failover.md).

## Problem

Acknowledgements must resume within 1 s of a leader's failure, while a migration that saturates the cores and the
disk must not cause an election.

## The budget

I expected a follower to campaign after a random time between `election_timeout_min` and `election_timeout_max`.
openraft first waits out a lease of `election_timeout_max`, so the usual 300 to 600 ms would mean 900 to 1,200 ms.
The values 200 and 350 ms give 550 to 700 ms and leave 300 ms for the vote, two commits and the client. I did not
measure other values.

## What keeps heartbeats on time

These come from reading openraft's source. They were built together, and I did not measure each alone.

- Raft and its connections have their own runtime. Every call of the application runs on a blocking thread.
- openraft's bounded channel to the state machine blocks its core when `apply` is slow, so the unbounded buffer is on.
- Heartbeats have their own connection, and do not queue behind entries or a fetch of chunks.
- Truncation and purging do not wait for a sync. Segments are allocated and removed on another thread.

## What would have broken the budget

- **A leader that can send but not receive** keeps resetting the followers' timers. `quorum_loss_probe_interval`
  silences it after 350 ms, which with the 700 ms after it is too late. The pipeline therefore also stops when its
  oldest request has had no response for 100 ms.
- **A stale hint.** A client gives up on a paused leader after 400 ms and asks a follower, which would name the same
  leader and cost it another 400 ms. A follower names no leader after 350 ms of silence.
- **A fixed deadline for each call** cannot be both short for a paused node and long for a large push. The server sends
  keepalives, and the client times the silence.

## Measurements

Three nodes in one process, dev profile, 10 trials each, load average 14 to 23 on 32 cores. Time from the fault until a
new leader acknowledges, without a client's search for it:

| Leader | Median | Longest |
|---|---|---|
| Killed | 665 ms | 789 ms |
| Cut off | 632 ms | 660 ms |
| Cannot receive | 707 ms | 741 ms |
| Cannot send | 675 ms | 733 ms |
| Shut down | 35 ms | 70 ms |

For saturation, all three nodes were confined to two cores together with eight busy loops and a loop of
`dd bs=1M count=256 conv=fsync` on the same disk. One run of 30 s with 16 pending proposals had no election and no failed
proposal, and the slowest round took 133 ms. A real migration was not part of this run.

A killed leader costs as much as a paused one, although its closed sockets could tell the followers sooner. Using that
would need a way around openraft's lease, and the worst case would stay the same.
