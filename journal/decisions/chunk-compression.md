# Chunk compression

## Problem

Bulk writes and first clones are bound by the disk, and scans and point reads by the processor. Each chunk
must be readable alone, so it is compressed alone.

## Measurements

The cell values of a real issue tracker, length-prefixed and cut into 3,000-byte blocks. This approximates
nodes, but has no prefix-compressed keys. Microseconds a block, range of three alternating runs, load
average about 29 on 32 cores.

| Table (blocks) | Codec | Size | Compress | Decompress |
|---|---|---|---|---|
| Events (506) | None | 100% | 0 | 0 |
| | LZ4 | 53% | 4.0 to 4.5 | 1.0 to 1.1 |
| | zstd, level 1 | 38% | 14.1 to 14.6 | 6.3 to 6.6 |
| Issues (85) | LZ4 | 79% | 4.9 to 5.5 | 1.0 to 1.1 |
| | zstd, level 1 | 55% | 17.7 to 17.9 | 6.9 to 7.5 |

## Choice

LZ4, and no compression where it saves less than an eighth. It halves the largest table for 1 µs a read.
zstd would save a further 28%, but more than double a cached read, which takes about 5 µs, and triple
the compression time of a migration. Dictionaries were not tried. Hashes cover uncompressed bytes, so
another codec would need a new format version but change no hash.
