# The requests and bytes of a lazy clone

## Goal

The requests and the bytes of a clone, a claim, a sync, a conflict and an upgrade were to stay within 1.5 times while the table and the backlog grow a
hundredfold. **The requests meet that, but the bytes miss it.** `clone --lazy` was at first hidden for that reason. Release 0.3.0 has it, and
[its manual](../../docs/lazy-clones.md#costs) states the miss: it loses no data, only another tree format would remove it, and the bytes stay far below the 2 MB of a first claim.

## Counts

These are from `measure_operations` in `lazy::costs`. Each operation runs on a new handle, and the bytes are those of the replies, in kB. A column has the rows in
each of three tables, and the commits that the clone has missed. The test runs the first pair of sizes, and lists its three misses as expected failures.

| Operation | Requests, at all sizes | 6,000; 20 | 600,000; 2,000 | Growth | 60,000; 20 | 6,000,000; 2,000 | Growth |
|---|---|---|---|---|---|---|---|
| Clone | 3 | 5.2 | 5.3 | 1.03 | 5.3 | 5.4 | 1.02 |
| Claim | 2 | 4.9 | 5.8 | 1.19 | 5.3 | 8.1 | **1.53** |
| Update and commit of one row | 1 | 0.7 | 3.4 | **4.57** | 4.4 | 5.8 | 1.32 |
| Eight syncs | 8 | 20 | 23 | 1.15 | 20 | 24 | 1.20 |
| Sync with uncommitted changes | 3 | 10 | 14 | 1.35 | 11 | 18 | **1.71** |
| Conflict, resolution and sync | 8 | 19 | 39 | **2.09** | 27 | 44 | **1.61** |
| Two upgrades with ten pending commits, and a sync | 14 | 277 | 511 | **1.85** | 420 | 667 | **1.59** |

Each tenfold growth adds about 1.1 kB to a claim and 130 kB to the upgrade. By that arithmetic, both would grow about 1.6 times from 600,000 to 60,000,000 rows.

## Cause

A path gains one internal node for each 32-fold growth of its tree, and the paths of a small tree share most of their internal nodes. The upgrade's largest reply
has 19 internal nodes and 67 leaves at 6,000 rows, but 117 and 82 at 600,000. An internal node is about 1.9 kB of hashes, which do not compress. The bytes therefore
grow with the logarithm of the table. The rows of this test compress well, which increases the share of the hashes.

A single sync was first measured, and grew from 2.0 to 3.9 kB. The height of the trees was a wrong guess for that: the reply has the last leaf of the log, which was
nearly empty in one case and nearly full in the other. The test now adds up eight syncs. Such boundaries also decide whether the conflict takes 7 or 8 requests.

## Options that were not built

| Option | Assessment, without a measurement |
|---|---|
| Send a changed internal node as its difference from one that the clone has | It does not help a first read of a path, as in the claim and most of the upgrade. After 2,000 scattered commits, nearly all hashes of the upper nodes differ, and after 20 few do. It would save most in the small case |
| Omit nodes that the clone can compute | To compute a node, the clone needs the missed commits or the node's children, which are larger |
| Hash each node as a binary tree, and send a proof for one child | About 5 hashes instead of 32 or more for each level. It changes every root hash and the storage format |

## What reduced the requests

| Change | Effect |
|---|---|
| A miss requests the whole path below the first absent node | A point read takes 1 request |
| A scan reads ahead by twice what it has read, from 16 kB to 1 MiB | A scan of 30,000 rows took 12, and takes 5 with traces |
| An index scan and an `IN` list request their rows together | 99 keys took 4, and take 2 with traces |
| The remote [traces](../../docs/internals/protocol.md#traces) merges | A sync with uncommitted changes fell from 10 to 3, a conflict from 32 or more to 7 or 8, and the upgrade from 233 or more to 14 |

With paths alone, the requests of a conflict also grew with the backlog, from 32 to 51.

A statement has no limit on the bytes that it fetches, although one of 128 MiB was planned. The cache is bounded anyway, and `export` must read everything.
