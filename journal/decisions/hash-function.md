# Hash function

## Problem

Every new node is hashed, so the hash is on the path of each commit, pull and migration. Nodes have 2 to
4 KiB, and content keys hash about 100 bytes. The first choice was BLAKE3, for its speed on long inputs.

## Measurements

Microseconds for one call, range of five alternating runs, AMD EPYC with SHA-NI and AVX-512, load average
about 29 on 32 cores. Crates: blake3 1.8, sha2 0.11, xxhash-rust 0.8.

| Bytes | BLAKE3 | SHA-256 | XXH3 (not cryptographic) |
|---|---|---|---|
| 100 | 0.21 to 0.22 | 0.08 to 0.09 | 0.01 |
| 256 | 0.39 to 0.41 | 0.19 to 0.20 | 0.01 to 0.02 |
| 1,024 | 1.55 to 1.57 | 0.62 to 0.63 | 0.03 to 0.04 |
| 2,048 | 1.58 to 1.61 | 1.19 to 1.23 | 0.06 to 0.07 |
| 3,000 | 3.13 to 3.18 | 1.77 to 1.79 | 0.10 to 0.13 |
| 4,096 | 1.73 to 1.75 | 2.38 to 2.42 | 0.13 to 0.14 |

The guess was wrong for these sizes. BLAKE3 vectorizes over whole 1 KiB blocks, and wins only at exactly
4,096 bytes. Nodes have arbitrary lengths: on real 3.7 kB nodes it took 4.0 to 4.4 µs against 2.9 to 3.4 µs.

## Choice

SHA-256. A processor without SHA instructions was not measured, and is expected to favor BLAKE3.

Reads do not hash at all. A record's XXH3 checksum covers the chunk's hash, and costs about a fifteenth as
much. That detects damage but not a forged store, so chunks from the network are always hashed, and
`verify` hashes everything.
