# Bounding the memory of requests

## Problem

Pushing a branch that had merged 16,000 commits took the leader to 6.4 GiB. With nodes limited to 4 GiB, the client's
retries then killed one leader after another. [branch-merges.md](branch-merges.md) removes that cause. The only bounds
on a request were its length and the total length of all requests, so each request type was read for other causes.

| Cause | Bound |
|---|---|
| Three bytes decode to an empty list of writes that takes over 200 | A wrapper around serde's deserializer counts every list element and string |
| Any number of large pushes and uploads are processed at once | Each reserves a multiple of its decoded or decompressed size, and waits for it |
| A write of one cell loads its whole row and that row's concurrent writes | The merge counts them as it runs and fails with `limit`. The client halves the request |
| Forged parents make sets of ancestors quadratic | The same count |
| Bulk merges, checks, replays and rewinds took 4,096 rows or entries at a time, of any size | Batches also end at a size |
| A bulk or late push listed every row written since its parent, or since the upgrade | The list spills into trees |
| Each of 10,000 conflicts could list 10,000 rows | 250,000 rows for one check, and 1 MiB for one verdict |
| Every pull copied a long entry or chunk several times | Pages end before it, and two such items are read at a time |
| A retry sends the same request to the next leader | A push above 16 MiB is not repeated once its connection has broken |

A limit on each list field was the alternative to the deserializer. It would have missed every field added later.

## Measurements

Peak resident memory of a node in MiB, with default limits, which include a cache of 1,024 MiB. Each figure is one run
of a release build, with the data on tmpfs.

| Workload | 0.1.0 | With the bounds above | And the throttle |
|---|---|---|---|
| Four clones each push five commits of 198,000 short rows | 1,721 | 1,006 | 1,095 |
| A bulk commit of 1,000 rows of 1 MB | 1,914 | 1,058 | 1,060 |
| Then one push of 1,000 commits that each update one cell of those rows | 4,810 | 1,775 | 1,777 |
| Four clones each push one commit of 88 MB | The commit fails | 2,009 | 2,198 |
| Four clones each push 150 commits of 4 MB, to one node | Not run | 7,573 and 8,057 | 2,762 |
| The same, to three nodes | Not run | Not run | 2,637 |

One commit of 88 MB took a new node to 822 MiB, which confirms the factor of ten that a push reserves. A migration of
14 MB took it to 898 MiB, so a migration reserves 64 times its length.

## A wrong guess

Bounding each request seemed enough, and the fifth row shows that it was not. Requests of 8 MiB arrived faster than
checkpoints wrote them. The leader refused pushes only at 2 GiB of unwritten data, counted each index record as 256
bytes however large its row was, and did not count the Raft log or the checkpoint's own copies. Large pushes now wait
while a checkpoint is due. With only the leader's checkpoint considered, one of three nodes still reached 4,029 MiB, so
the leader also asks the others.

The first rule against retries applied to every unanswered attempt. On a loaded machine a node missed its keepalives
for 400 ms, and a test failed. A node that runs out of memory closes its connections, so only that ends the call now.

## A follower that stays slow

Such a follower delays each large push by only 5 s. Three things then grew, and the third was on the leader.

| What grew | Bound | Option that was rejected on paper |
|---|---|---|
| The follower's unwritten trees and index records | `apply` writes them itself at four times `checkpoint_mib` | Waiting in `apply` for a checkpoint can deadlock, because openraft starts one from the same queue |
| The follower's Raft log, which is in memory | It refuses appends at 256 MiB of committed entries after its checkpoint | Counting uncommitted entries too can deadlock: a new leader commits them only by appending another |
| The leader's Raft log, because openraft purges no entry that it is still replicating | The leader fails the replication stream once 256 MiB are due to be purged, and openraft sends a checkpoint | Slowing the leader to the follower's rate lets one bad disk stop the cluster |

## Restores and migrations

A restore decodes the backup's root object with the counting deserializer, under the reservation of the largest request.
`GetMigrations` returns pages of about 4 MiB, two at a time, and the client joins them.
Reading them also filled the cache of version records and plans, which never evicted. It is now cleared at 128 MiB of text.
