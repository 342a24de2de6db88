# Waiting for a mirror

**Superseded.** Since [mirrors have deltas](mirror-deltas.md), a sync no longer leaves the lock to the fetch daemon.

## Problem

The first run at 100 times the brief's rate collapsed on 8 of 20 hosts and never recovered until the load ended. It had 3,400
clones on 20 four-core hosts, which is five times the intended load of a host, and three 8-core nodes:

```sh
fleet host --rows 3000000 --clones 3400 --stores 20 --rate 2000000 --backlog 0 --duration 100 --follow
```

The guess was the leader. It used 39% of its cores, and acknowledged 99% of the pushes within about 25 ms. But it had sent
23 GB, for 45,000 commits of about 400 bytes. Two feedback loops kept a store behind once its rekey had put it there:

- Each sync received every entry after the store's mirror, up to 4 MB, although only one process applies them.
- Each waiting sync polled the lock with a backoff that restarted every 20 ms, which is about 2,000 wake-ups a second.

Both took the processor from the one process that could have ended the wait.

## Change

- A pull states how many entries it wants in the reply: 3 if another process follows or advances the mirror, and otherwise
  1,000. More are downloaded under the lock, and so once.
- A sync without entries leaves the lock to the fetch daemon, whose node cache is warm, unless the fetch daemon shows no activity
  for 25 ms. With up to 3 entries it competes for the lock as before, so at a low rate a slow fetch daemon delays nobody.
- The backoff runs over the whole wait, and a poll reads only the reference.
- The fetch daemon no longer waits for entries of a version that the remote has left, which had delayed its switch by up to 1 s.

| One run each, same machines | Sync p50 | p99 | Maximum | Slowest `migrate` |
|---|---|---|---|---|
| Before | 40 ms | 45,590 ms | 72,147 ms | 72 s |
| After | 43 ms | 510 ms | 2,186 ms | 14 s |

The four parts were not measured apart. The median may have risen because a sync now waits for the fetch daemon's round trip.

## 3,400 clones on one store

The same rate on one 32-core machine, with 6 million rows, collapsed after its first burst. After 12 minutes the 120-second
schedule had only reached version 2, and I stopped it. 69% of the processor time was in `posix_test_lock`. Linux keeps the
locks of a file in one list under one spin lock. Each waiting sync had a write guard in that list, and polled the mirror's lock
in the same file, so the cost grew with the square of the number of waiters.

The polled locks moved to a file of their own, and the nested guards of a process now share one lock. With both changes the run
ended 120 s after its schedule, with every check passed. The machine is still overloaded at that rate (median 19 s): commits
queue at the disk, and a quarter of the processor time goes to closing the control file, which also scans the list. Spreading
guards over several files would remove that quarter. It was not built, because a store is meant for tens of clones.

## A paused writer

The lock's name was the mirror's name and a number, and a waiter moved to the next number after 500 ms without progress. Every
new sync started at number 0, which the paused process still held. So each later sync of the store waited 500 ms.

The name now includes the index of the entry that the writer continues from. Once one waiter has replaced the paused writer and
moved the mirror, nobody asks for the old lock again. A writer of several batches takes the next lock before it moves the
reference. The other option was a marker file for a stalled holder, which needs a rule for removing it; it was not built.

A writer that has held the first lock for less than the timeout cannot have been replaced, so it writes the reference without
reading it again. A pull then reads the reference twice: for its request, and under the lock.

## Not built

- `inotify` in place of polling. Closing its descriptor waits for a kernel grace period, on the exit path of every sync.
- Fetching the next entries while the fetch daemon applies the previous ones. It would take one round trip out of the
  fetch daemon's cycle, but makes batches smaller, and a small batch writes more bytes for each commit.
