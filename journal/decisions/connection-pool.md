# Connections of one-shot processes

**Superseded.** The daemon no longer lends connections. [Its workers run the commands](command-forwarding.md), and keep their own.

## Problem

On loopback a sync took 12 to 17 ms. Between virtual machines with a round trip of 3 ms it took 31 ms, and a
refused one 22 ms. `strace` of one such sync, with 30 million rows and a follower:

| Phase | ms |
|---|---|
| Process start, opening the clone, first `fdatasync` | 5.2 |
| Name resolution, on a new thread | 3.2 |
| TCP handshake | 2.9 |
| TLS: key generation 0.9, round trip 3.8, verification 3.0 | 7.8 |
| Request until response | 10 to 14 |
| Applying the entry, second `fdatasync`, exit | 5.6 |

Verification needs about 0.2 ms of arithmetic. The rest is presumably page faults on code that runs once.

## Options

| Option | Saves | Outcome |
|---|---|---|
| Connect on a thread at process start | 2 ms at most, since that is all there is to overlap | Not built |
| TLS resumption with early data, and TCP Fast Open | Two round trips, but not the resolution or the cold code | Not built: it needs tickets on disk, a kernel setting, and makes requests replayable |
| Run the whole sync in the follower | Also the cold apply | Not built: a paused follower would hold the clone's lock |
| A proxy in the follower that connects on demand | All 14 ms | Rejected on paper: a refused connection would look like a lost reply, and leave commits in doubt while offline |
| **The follower lends connections that are already open** | All 14 ms | Kept |

A socket file in the store was the first plan. It breaks `tar` and other ways of copying a clone, and its path is
limited to 107 bytes. An abstract socket has no permissions, and a check of the user ID does not separate containers
that share a network namespace, so both sides also prove that they know the token.

## Result

Alternating rounds of 21 syncs on one clone, 3 million rows, 4-core hosts, with the follower running in both. The
direct rounds used a CA file with one more byte, which selects no pool. This cluster was slower than the one above.

| | Median | Maximum |
|---|---|---|
| Own connection | 46, 47, 47 ms | 54, 54, 58 ms |
| Borrowed connection | 31, 28, 30 ms | 36, 35, 35 ms |

## The leader's address

Each clone remembered the leader by itself. At 20,000 syncs an hour a clone syncs every ten minutes, so for at least that
long after a failover most syncs would first try the old leader, and wait 400 ms if its host is silent. The address is now
also in a file of the shared store. This gain was not measured by itself.

## Replacement

In 0.2.0 the daemon's [workers](command-forwarding.md) run the whole command on connections of their own, and the pool is
deleted. A command that is not forwarded, and a short-lived program that uses the library, connect by themselves again.
