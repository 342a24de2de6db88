# Content keys

## Time-ordered against plain keys

A plain hash scatters new rows over the whole tree, so each append rewrites its own leaf and the path above it.
`ORDERED BY` replaces the first 48 bits with a time.

Measured with `cargo run --release -p anabranch-table --example measure_encoding`: the primary tree of 5 million
events of 148 bytes, in memory, 21 batches each. Times are medians and bytes are means of the new nodes before
compression. The machine had a load average of 33 to 42 on 32 cores, which affects the times only.

| Rows appended | Ordered, time | Plain, time | Ordered, bytes | Plain, bytes | Ratio of bytes |
|---|---|---|---|---|---|
| 3 (a commit) | 9 µs | 97 µs | 7.0 kB | 33.9 kB | 4.8 |
| 300 (a pull) | 75 µs | 8,053 µs | 58.8 kB | 2,408 kB | 41 |
| 10,000 | 2.0 ms | 42.2 ms | 1.7 MB | 58.6 MB | 34 |

The plain times include more node cache misses, as they would in use. Indexes cost the same under both.

Both forms are kept, since not every table has a time. The price of the prefix is 73 hash bits instead of 121. They
only have to separate the rows of one millisecond: a million such rows collide with a probability of 5 × 10⁻¹¹.

## The ordinal of identical rows

The starting design hashed the ordinal of `ON DUPLICATE KEEP` with the row, and that was written first. Identical
rows then land far apart, so a bulk build must sort once to count them and again to place them, and an insert must
probe the ordinals one by one. The ordinal is now added to the key. Identical rows are adjacent, one sort assigns
their ordinals, and subtree row counts find the smallest free one in a logarithmic number of lookups. It costs one
hash bit, which is cleared so that the addition cannot carry into the UUID's variant. The two were not timed.

## Added columns

`KEEP` covers every column, also those added later. If the added cell were always hashed, the same event inserted
before and after the upgrade would become two rows. Trailing cells that equal their absent value are left out of
the hash, so it stays one.
