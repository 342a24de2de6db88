# The requests and bytes of a lazy clone

## Goal

The requests and the bytes of a clone, a claim, a sync, a conflict and an upgrade were to stay within 1.5 times while the table and the backlog grow a
hundredfold. **The requests meet that. The bytes of a sync, a conflict and an upgrade miss it.**

## Counts

These are from `lazy::costs`. Each operation runs on a new handle, and the bytes are those of the replies. The small case has 6,000 rows in each of three
tables and misses 20 commits. The large one has 600,000 rows and misses 2,000.

| Operation | Requests, both cases | Small | Large | Growth |
|---|---|---|---|---|
| Clone | 3 | 5.2 kB | 5.3 kB | 1.0 |
| Claim | 2 | 4.9 kB | 5.8 kB | 1.2 |
| Update and commit of one row | 1 | 0.7 kB | 3.4 kB | 4.6 |
| Sync | 1 | 2.0 kB | 3.9 kB | 1.9 |
| Sync with uncommitted changes | 3 | 9.6 kB | 10.6 kB | 1.1 |
| Conflict, resolution and sync | 7 | 17 kB | 32 kB | 1.9 |
| Two upgrades with ten pending commits, and a sync | 14 | 271 kB | 504 kB | 1.9 |

From 20,000 to 2,000,000 rows, the last two grow 1.6 and 1.8 times, and a sync 1.4 times.

A path gains one internal node for each 32-fold growth of its tree. That node is about 1.9 kB of hashes, which do not compress, while the leaves of this test compress
to less than that. The bytes therefore grow with the logarithm of the table. Sending less would need proofs that are smaller than a node, which is another tree format.
The test asserts the requests and absolute limits on the bytes, but not the goal's factor for the operations that miss it.

## What reduced the requests

| Change | Effect |
|---|---|
| A miss requests the whole path below the first absent node | A point read takes 1 request |
| A scan reads ahead by twice what it has read, from 16 kB to 1 MiB | A scan of 30,000 rows took 12, and takes 5 with traces |
| An index scan and an `IN` list request their rows together | 99 keys took 4, and take 2 with traces |
| The remote [traces](../docs/protocol.md#traces) merges | A sync with uncommitted changes fell from 10 to 3, a conflict from 32 or more to 7, and the upgrade from 233 or more to 14 |

With paths alone, the requests of a conflict also grew with the backlog, from 32 to 51.

A statement has no limit on the bytes that it fetches, although one of 128 MiB was planned. The cache is bounded anyway, and `export` must read everything.
