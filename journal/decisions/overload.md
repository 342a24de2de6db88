# Overload, and the cost of fan-out

## Problem

At 2.5 times its capacity a cluster's throughput fell to a fifth. The targets were 80% of the capacity at three times the load, and normal latency
3 s after an outage with 3,400 waiting clones.

`fleet overload` reproduces it with 3,400 simulated clones on 100 stores, TLS, one core for each node, and tmpfs. Each figure below is one run on 8 reserved
cores of a machine whose other cores were saturated, so the capacity itself varied between 1,000 and 2,000 syncs a second.

## Steps

Each row includes those above it.

| Change | Capacity | At 3 times | Share | Last slow sync after a pause of 25 s |
|---|---|---|---|---|
| None | 2,015; 1,698 | 339; 330 | 17%; 19% | 19.8 s |
| Refuse with a delay at 512 pending pushes; simulated clones limit their replies as real ones do | 1,539 | 410 | 27% | 18.4 s |
| Handshakes beyond a budget go to other threads, and the client is told to wait | 1,890 | 515 | 27% | 17.5 s |
| Refuse when the runtime is 200 ms late; a client that was refused waits 3 s and keeps its connections | 985 | 531 | 54% | 18.7 s |
| The client chooses the interval of keepalives | 1,084 | 532 | 49% | 19.1 s |
| A busy leader omits pulls of more than 32 commits | 2,456 | 1,684 | **69%** | 14.2 s |

**Both targets are missed.** In the last run 105 of 33,788 syncs failed, and the p99 of the others was 8.7 s. After the pause, with 2,223 waiting clones, the first sync ended
after 0.65 s and about two thirds of the backlog within 3 s. I did not find why the last slow sync came only after 14 s. Nodes with more than one core, an outage of
3 minutes and `--one-shot` were not measured on a quiet machine, and the earlier steps were not removed again to see which are still needed.

## What I guessed, and what it was

1. **The queue of pushes.** Refusing at 512 pending ones did little, because the queue formed before that count: in the runtime and in the sockets. 1,200 of the
   leader's connections had unread input.
2. **Handshakes.** A leader that is 400 ms late looks silent. Each client then dropped all its connections to it, asked a follower and came back, and the leader accepted
   1,200 connections a second. Their cryptography was only a tenth of the profile, so moving it did not stop that. Making clients wait did: 4 connections a second.
   The same silence made clients relay, and the leadership moved from one overloaded node to the next.
3. **Keepalives.** They were then about 5,000 of the leader's 6,400 writes a second. Asking for fewer cut the writes to 4,000, and the throughput did not change.
4. **The replies.** That the throughput stayed at 530 whatever the capacity should have told me sooner to look at a counter instead of a profile. `sent_bytes_total` showed
   **220 kB for each push**. A reply was limited to a number of *entries*, and under load an entry is a round of hundreds of commits. Each of a store's 34 waiting
   clones received all of them. The longer the queue, the longer each reply, which is the feedback that kept the cluster down.

A busy leader now omits more than 32 commits, and one process of each store fetches them. The limit applies only while it is busy, because otherwise it would add a round trip to syncs in an ordinary burst.
It did so all the same with 1,000 stores, and [was raised to 1,024](bursts-on-the-leader.md).

## Fan-out

Every store pulls every entry, each from another position and up to another one, so the first and the last block of each pull used to be compressed for that pull alone.
At 10 pulls a second those were nearly all blocks. Blocks are now aligned ranges of 1, 4, 16 or 64 entries, which all pulls share: an entry is compressed at most four
times, whatever the number of stores. A pull of cached blocks is answered on its connection's thread. Long polls, watchers and downloads go to replicas, or else to followers.
These changes are guarded by counts, and were not timed by themselves.

A stream that the node pushes was not built. It would save the request of each batch, but the cost is in the bytes: with 1,000 stores on separate machines the nodes sent
580 bytes for each commit and store, 250 to 600 MB a second. The next step is a stronger compression of the shared blocks, which is now paid once, and entries without what a host can derive.

## The serial steps of a push

- **Busy polling stays.** With 160 pushes at 16 a second on tmpfs, in three alternating pairs, the median was 2.7, 2.8 and 3.1 ms with it, and 3.2, 3.3 and 3.8 ms without.
  The leader's CPU time for a push rose from 6.2 to 9.9 ms, idle work included.
- The leader's `fdatasync` already runs beside replication, and two followers commit without it. An accepted push needs no read barrier.
- TLS resumption was not built. Without early data it saves no round trip, and the fetch daemon keeps its connections.

## The slow syncs after an outage

A later run of `--outage 25` at 3f234ded had 2,275 waiting clones. The first sync ended after 0.45 s and the last slow one after 5.7 s. The leader accepted at most 1,600 pushes in
a second of those, beside the handshakes on its one core, so the backlog itself explains that time. The latencies of 10 s belong to syncs that began during the outage.
A run of the overload at 87dcf507 gave 52%, but other work had cut the capacity to 665 syncs a second. No change aimed at either figure.
With 2,000 processes of the command line, TLS and two cores for each node, the last push ended 11.3 s after a pause of 11 s, against a goal of 8 s. That was one run at c698ac09, at a load average above 100.

## Results at commit 96a49a3e

One run of `fleet overload --outage 25` on 8 cores and tmpfs missed the targets of 80% and 3 s.

| Phase | Syncs a second | p50 | p99 | p99.9 | Longest |
|---|---|---|---|---|---|
| Capacity | 2,456 | 96 ms | 116 ms | 132 ms | 135 ms |
| Three times as much offered | 1,684, or 69%; 0.3% fail | 0.5 s | 8.7 s | 10.4 s | 11.6 s |
| From 3 to 20 s after the pause, which left 2,223 clones waiting | 197 | 5 ms | 10.4 s | 10.4 s | 10.4 s |
