# Where a tree node ends

## Problem

The root hash must depend only on the entries, so node boundaries must be a function of the entries.
The rule also sets the cost of every edit: an edit rewrites one node per level, and more when it
moves a boundary. A random key is more likely to fall in a large node, so the cost follows the
size-weighted mean of the node size, which grows with its variance.

DoltHub's article "How to Chunk Your Database into a Merkle Tree" and notes on Noms and Merkle search
trees describe the usual choices: a fixed probability per entry, which gives geometric sizes, or a
probability that grows with the node's size, which Dolt computes in floating point.

## Options

A Weibull distribution of shape `k` and scale `s` has the cumulative hazard `(size / s)^k`. Ending a
node when `hash < after^k - before^k`, with a hash of `k * log2(s)` bits, approximates it with two
integer powers and a comparison.

Method: trees of 2 million entries in memory, the same rule at all levels, a forced boundary at 32 KiB,
5,000 single edits. "Rows" have 16-byte keys, about 150 bytes an entry, and half of the edits are
updates that change the value's length. "Index" has 39-byte keys, no values, and inserts only.
Edit bytes are the bytes of all rewritten nodes. They are exact; times were too noisy to rank these.

| Rule | Rows: node mean / p99 / max | Rows: edit bytes mean / p99 | Index: edit bytes mean / p99 |
|---|---|---|---|
| 1 in 32 entries, ignoring size | 4,643 / 21,101 / 32,939 | 17,025 / 40,023 | 14,372 / 27,405 (mean node 1,350) |
| Shape 1 (constant probability per byte) | 4,105 / 18,387 / 32,939 | 23,006 / 48,111 | 21,132 / 48,976 |
| Shape 1 after a minimum of 2 KiB | 4,016 / 11,124 / 27,290 | 15,998 / 28,312 | 14,137 / 25,649 |
| Shape 2 | 3,661 / 8,628 / 12,247 | 14,058 / 22,748 | 13,660 / 21,575 |
| **Shape 3** | 3,692 / 6,683 / 8,700 | 13,784 / 24,454 | 13,643 / 20,803 |
| Shape 4 | 3,754 / 5,870 / 7,054 | 13,178 / 28,991 | 13,046 / 24,028 |

## Choice

Shape 3. It rewrites 35 to 40% fewer bytes than shape 1. Shape 4 gains another 4% in the mean but loses
15 to 19% at p99, because a moved boundary takes longer to meet an old one again.

A rule that ignores the size never moves a neighbouring boundary and lets parts be built independently,
which made it the first guess for parallel builds. That turned out not to matter: the chunker already
rechunks until it meets an old boundary, and concatenating parts is the same operation.

The key hash is XXH3-64, seeded with the level. It does not have to resist an attacker, who could also
search a cryptographic hash for keys that avoid boundaries. Two other rules bound the damage instead: a
node ends at 16 KiB, and an internal node has at least two entries. Within a run of keys chosen to avoid
all boundaries, an insert can shift every later boundary of that run. That costs time, not correctness.
