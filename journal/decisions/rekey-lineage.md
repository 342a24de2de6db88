# Rekey and its lineage

**Problem.** A write to a rekeyed row must merge with late writes to the row that it came from, on clones
that no longer hold the old trees. Propagation also needs the other members of a duplicate group. A
content key cannot be inverted, so something must map new keys to old ones, for 50 million rows.

## Options

| Option | Verdict |
|---|---|
| Keep the old key in the row | Rejected: the old, random keys would be in the root hash and in every scan for ever |
| Search the old table by content | Rejected: needs the old trees and an index over all columns |
| One entry for each new key, with a list of members | Rejected: a large group is one large value, rewritten for each change |
| One key-only entry for each member: new key, producer, old key | **Chosen.** It has the order of the new table, so the same reduce writes it without another sort. Rows that keep their key have no entry |

The starting design hashed the `KEEP` ordinal into the key. The second of two identical rows would then
leave sort order, and 1% scattered rows would rewrite a fifth of the leaves in a second pass (calculated
for 25 rows a leaf). The ordinal is now added to the key instead, so a group is one contiguous range.

## Measurements

`cargo run --release -p anabranch-migrate --example migration_benchmark DIRECTORY 6000000 rekey`: 6 million
events with two indexes, 1% duplicates, checkpoints on, a 2 GiB limit. The old keys are 36 characters of
random text, the worst case. The 32 cores and the disk were shared (load average 20 to 31), so differences
under a second are noise. Variants ran alternately.

| Variant | Total | Write stage | Written |
|---|---|---|---|
| With lineage | 4.75, 4.73, 5.62 s | 1.84, 2.05, 2.07 s | 1,132 MB |
| Lineage entries skipped | 5.18, 4.51, 4.89 s | 1.34, 1.60, 1.60 s | 726 MB |

Lineage adds about 0.5 s to the write stage, and **62 bytes a row** (373 MB as a compact copy), half as
much as the new table and its indexes. That is more than expected: 52 of the bytes are the two keys, and
LZ4 does not compress hexadecimal text. Packing UUID text into 16 bytes would save about 20 bytes a row.
It was not built, because it helps one spelling of keys and lineage ends when the old version is retired.

An earlier comparison, before other changes to the bulk pipeline:

| Index entries | Total |
|---|---|
| From a second scan of the new table | 5.87, 7.05, 6.60 s |
| Emitted by the reduce that writes it (**chosen**) | 7.74, 5.29, 5.24 s |

The scan that this removes took 0.9 to 1.3 s. The first fused run was slower in every stage.

A rekey never enters SQLite, and reuses the stored bytes of each row. One profile counted about 21
core-seconds in 5 s, or 3.5 µs a row: the run was waiting, mostly for small reads of spill files, and took
2.5 to 3.1 s on a memory file system. The profile's leaders were LZ4 compression (13%), copying (10%), key
comparison (6%) and SHA-256 (5%). 50 million rows were not run here.
