# Replacing a leader before the election timeout

## Problem

A killed leader cost 0.6 to 0.9 s, as much as a paused one, although its kernel closes its sockets at once. A leader
with 120 ms added to its round trips kept its role, and every sync took 277 ms. If clients reached only the followers,
each command spent up to 1.9 s finding the relay. The targets were 150 ms for a kill, 500 ms for a pause or a partition,
and normal latency within 5 s for the other two, without an election under 1% packet loss or on a saturated disk.

openraft's follower waits for a lease of 350 ms and then for a random 200 to 350 ms, and it refuses every pre-vote during
that lease (`failover-timeouts.md`).

## Options for a failed leader

| Option | Outcome |
|---|---|
| Shorter timeouts | Not built. 150 ms needs a lease below 100 ms, and one lost packet costs 200 ms on Linux |
| Call `trigger().elect(true)` when a connection closes | Not built. The source shows that it does nothing during the lease |
| End the lease with a transfer request for another node, then use openraft's pre-vote | Not built. The lease then stays off until the next term, so one false alarm would make that follower grant pre-votes against a healthy leader |
| **A pre-vote of our own, then an election in the form of a transfer** | Kept. Nothing in openraft changes until a quorum has agreed |

A transfer overrides the voters' leases. That is safe here because reads use a read index and never a lease. The vote itself
passes all the usual checks, including the floor and the comparison of histories.

Three details came from reading how it could fail:

- **Two candidates.** Both followers learn of a kill within 0.1 ms of each other. If the one with the shorter log and the greater
  node ID campaigned too, its vote would block the other's for the whole term. So the answers to the pre-vote carry a rank, and only the best voter campaigns.
- **A lost heartbeat.** Going from 550 to 350 ms of silence leaves room for one retransmission and not for two. The follower
  therefore pings the leader after 100 ms over its own connection, and an answer counts as contact. An election now needs
  two losses in a row on four connections at once.
- **A paused follower.** The ping gets its 250 ms from the moment at which it is sent, so a follower that wakes up after a stall of the whole machine does not blame the leader.

Clients used to poll every 15 ms for the new leader. A node now holds a request while its leader is suspected or being
replaced. The hold ends 350 ms after the verdict, because a node in a minority would otherwise delay every client that asks it.

## A slow leader

The leader's own round trips cannot tell a slow leader from a cluster that spans regions. So each voter measures its round
trip to a majority, and the leader compares its best of eight samples with the others' median. The measure is the same from every
node, so the leadership does not move back. The pings also keep open the connection between followers, which removes a TLS handshake from the failover.

A slow disk on the leader needs no handover: two followers form a quorum without it.

## A leader that clients cannot reach

`../bugs/fixed/leader-unreachable-for-clients.md` rejected elections at a client's request, because two clients with different views would move the leadership
back and forth. A majority rule has no such cycle: the leader hands over only if it gets more than twice as many pushes by relay as directly.
A host in the minority keeps its relay, and its store remembers it.

My first plan kept a relay for five minutes. But one lost SYN also makes the leader look silent, so under packet loss most hosts would have
ended up on a relay. A relay now lasts as long as the failure has, and at least 2 s.

### The first rule failed under packet loss

The first version counted relayed pushes: at least three in a second, and more than twice the direct ones. It caused **40 handovers in 30 minutes** with 1% loss.
With two clients, one lost SYN puts a client on a relay for 2 s, and its pushes alone are then a majority. It also moved the leadership repeatedly in one
overloaded run, because an overloaded leader looks silent too (`overload.md`).

The rule now counts attempts. A relayed push counts only if the same call has just failed to reach the leader. Each adds 1 to a score, each direct push
takes 2 from it, and the leader hands over at 5, unless its own threads were late in the last 10 s. The bound of "more than twice" above applies to these attempts.

## Measurements

Simulated time from the fault until another node takes proposals, 100 seeds each. One in 35 simulated transfers takes up to 40 ms, and one in 1,000 up to 400 ms.

| Leader | 3 voters: median, p90, longest | 5 voters |
|---|---|---|
| Killed | 33, 70, 371 ms | 37, 57, 129 ms |
| Paused | 366, 403, 667 ms | 371, 413, 639 ms |
| Without power | 364, 398, 763 ms | 368, 400, 482 ms |
| 120 ms slower | 2.24, 2.37, 3.33 s | 2.24, 2.35, 2.63 s |
| Can send but not receive | 500 ms, p95 598 ms | |

The last row misses 500 ms in half of the seeds, because that leader goes on sending heartbeats for about 150 ms.

Real processes on 8 cores and tmpfs, one run each, with
`fleet throughput --rows 60000 --clones 500 --connections 100 --commits 6 --rate 555 --restart leader --downtime 1`:

| 3,000 pushes | p50 | p99 | p99.9 | Longest |
|---|---|---|---|---|
| Before | 2.5 ms | 677 ms | 718 ms | 726 ms |
| After | 2.6 ms | 10 ms | 40 ms | 46 ms |

The new leader took proposals 14 ms after the followers' verdict. The detector and the held requests were not measured apart.

`benchmarks/count-elections`, on a machine with a load average of 100 to 400:

| Build | Fault | Elections | Syncs: p50, p99 |
|---|---|---|---|
| The detector alone | 1% loss, 30 minutes | 0 | 15 ms, 1,429 ms |
| | Saturated disk, 30 minutes | 0 | 771 ms, 1,065 ms |
| With the first rule for relays | 1% loss, 30 minutes | **40** | 15 ms, 434 ms |
| | Saturated disk, 30 minutes | 0 | 823 ms, 1,089 ms |
| With the final rule | 1% loss, three clusters for 10 minutes each | 0 | 18 ms, 436 to 441 ms |

`fleet failover --degraded --trials 2 --clones 40 --rate 360000`, with about 85 pushes a second through the command line: latency was normal again 2.5 and 2.7 s after the
leader became 120 ms slower, and 0.4 and 0.5 s after clients lost it.

## Results at commit 96a49a3e

These were the latest results at that commit.

| Leader | Result | Method |
|---|---|---|
| Killed | Pushes take 10 ms at p99, 40 ms at p99.9 and at most 46 ms | One run of `fleet throughput --rows 60000 --clones 500 --connections 100 --commits 6 --rate 555 --restart leader --downtime 1` |
| Paused, or without power | Another node leads after 0.37 s in the median, 0.40 s at p90 and at most 0.76 s. A client needs 0.4 s to notice | 100 seeds each of the simulation, in simulated time |
| 120 ms slower | Latency is normal after 2.5 and 2.7 s | `fleet failover --degraded --trials 2 --clones 40 --rate 360000` |
| Unreachable for clients | Latency is normal after 0.4 and 0.5 s | The same run |

The real runs used 8 cores of one machine and tmpfs. `benchmarks/count-elections` counts the elections of a healthy cluster. It found none in three runs of
10 minutes with 1% packet loss, and none in 30 minutes on a saturated disk.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

| Event | Result |
|---|---|
| The leader's process is killed | Another voter leads a few round trips and disk syncs after the leader's connections have closed |
| The leader is paused, loses power or is cut off | Another voter leads after about 0.37 s, or 0.5 s if the leader can still send |
| The leader's links are much slower than another voter's | It transfers the leadership after about 2 s |
| Clients cannot reach the leader | A follower relays their requests. If that applies to most pushes, the leader transfers the leadership to that follower |
| The followers cannot connect to a leader that can connect to them | It leads until they fail to copy a bulk push, and then transfers the leadership |
| A new leader is still replaying its log | It transfers the leadership to a voter that has applied it, if there is one |
| The leader shuts down | It finishes its pending writes and transfers the leadership |

Every voter also measures its round trip to a majority, once in five heartbeats. The leader hands over if each of its last eight measurements exceeds twice another
voter's median, plus half a heartbeat interval.

A client avoids a silent node for 1 s. If a follower still names a leader that the client cannot reach, the client sends its requests for the leader
through that follower. It tries the leader again after as much time as the leader has been unreachable, between 2 s and 5 minutes. The store keeps this route in a
file `relay-*` for later commands. The leader handles at most 128 relayed requests at a time. If more than two thirds of the attempts to push fail to reach it, and at least five,
it hands the leadership to the relaying follower.

Waiting pulls, `ReadFeed` and downloads go to a replica that the URL lists, or else to a follower. The client asks for the roles at most every 10 s. A node reads the pages of
downloads at low priority, on at most half of its processors. It compresses entries in aligned blocks of 1, 4, 16 and 64, which all pulls share.
