# Latency of a push on an idle cluster

## Problem

Between idle virtual machines with a round trip of 3 ms, the leader's mean time for a push was 14 to 18 ms, against
5.4 ms when the machines were busy. A push passes between threads several times, and presumably each of them waits for a
halted processor.

## Options

| Option | Outcome |
|---|---|
| One worker of each runtime polls while a push is in flight: at most 15 ms at a time and an eighth of a processor, and only with 4 processors or more | Kept (50ca6c4). No gain shown below |
| Apply committed entries on the thread that learns of them | Kept (50ca6c4). Measured only together with polling |
| The leader answers pushes before it wakes long polls | Kept (9935541). Not measured: both builds below have it |

## Result

50ca6c4 against its parent, in three alternating runs. The three nodes and the clients shared an otherwise idle 32-core
virtual machine, over loopback. Each cell lists the runs in order.

180 pushes at a low rate:
`fleet throughput --rows 600000 --rate 6 --one-shot --stores 100 --clones 30 --connections 10 --commits 6`.
Latency is the client's, TLS handshake included. CPU time is the node's total divided by the pushes, so it includes the
long polls and the time between pushes.

| ms | Before | After |
|---|---|---|
| Median | 8.2, 10.9, 8.9 | 8.6, 9.2, 8.6 |
| p99 | 11.7, 14.0, 12.1 | 12.0, 11.2, 12.8 |
| Maximum | 27.2, 36.0, 34.7 | 43.9, 46.1, 35.8 |
| Leader's CPU for a push | 18.3, 24.6, 19.0 | 23.7, 22.1, 21.5 |
| Followers' CPU for a push | 11.7 and 11.9, 13.0 and 16.1, 13.4 and 12.3 | 12.8 and 13.9, 13.9 and 14.8, 13.8 and 14.9 |

170,000 pushes in a closed loop on 850 connections: `fleet throughput --rows 600000 --commits 50`.

| | Before | After |
|---|---|---|
| Pushes a second | 17,620; 17,988; 20,205 | 15,586; 20,641; 21,739 |
| Median, ms | 45.7, 45.9, 41.3 | 53.1, 40.2, 38.3 |
| p99, ms | 80.9, 67.0, 59.4 | 79.0, 60.4, 53.5 |
| Leader's CPU for a push, µs | 334, 324, 296 | 354, 284, 280 |
| Followers' CPU for a push, µs | 145 and 150, 126 and 125, 118 and 116 | 132 and 132, 115 and 114, 111 and 114 |

The virtual processors waited for the host's for 16 s in total in the second run before the change, and for 51 s in the
first run after it. In the others they waited 2 to 5 s.

**These runs show no gain.** The median at the low rate went from 8.9 to 8.6 ms, well inside the spread of the runs, and
the maximum was higher in each pair. The leader's CPU time for a push went from 19.0 to 22.1 ms, also inside the spread.
They show no cost at peak load either.

## Choice

The change rests on the observation between separate machines, which these runs neither confirm nor refute: on one
machine a whole push took less than 14 ms even before it. Whether polling is worth keeping needs the same comparison with
each node on its own idle virtual machine.

With the change, the leader's mean was 8.0 ms for 2,614 pushes between separate, nearly idle machines. They were not the machines
that had given 14 to 18 ms, and other changes lie between the two figures, so this only suggests a gain.

Also not measured: polling and applying each by itself, and other limits for the polling.

`leader-path.md` has the later comparison on separate machines, after which only polling was kept.
