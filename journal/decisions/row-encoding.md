# Row and key encoding

## Problem

Equal rows must have equal bytes, adding a column must rewrite nothing, and a rekey of 50 million rows has 30 s, so
a row may cost a few microseconds of CPU in all.

## Options

Measured with `cargo run --release -p anabranch-table --example measure_encoding`: an event of eight columns, one
core, best and worst of five passes over 100,000 rows. The machine had a load average of 33 to 42 on 32 cores, so
compare the ratios.

| Operation | postcard `Vec<Value>` | Positional cells (chosen) |
|---|---|---|
| Bytes, without the key | 155 | 148 |
| Encode | 236 to 246 ns, with an allocation | 130 to 138 ns, into a reused buffer |
| Decode to owned values | 331 to 339 ns | 256 to 263 ns, key included |
| Read one cell | As a full decode | 66 to 69 ns |
| Borrow all cells | Not built | 244 to 253 ns |
| Entries of two indexes | Not built | 193 to 212 ns |
| Content key of a stored row | Not built | 581 to 602 ns |

postcard also cannot omit an added column. Two further options were rejected without being built:

- **A column ID before each cell** lets a reader skip dropped columns, but leftover cells would give one row two
  encodings. `DROP COLUMN` has to rewrite the table either way, so the ID would buy nothing.
- **An offset table** finds a cell in constant time for one or two more bytes a cell. Walking the headers of this
  row, and decoding one cell, already takes 66 ns.

## Choice

Cells are positional, with one varint header that gives the length for every type, so skipping needs no type.

Key cells carry a type tag even in a primary key, where the schema knows the type. That costs at most one byte a
cell. In return a foreign key's cells are byte-identical in the child's index and in the parent's key, so the bulk
check compares bytes, and a key can be printed without its schema.

## Wrong guess

Borrowing all cells was expected to be several times faster than decoding to owned values. It is about equal.
Allocation is therefore not the main cost of a full decode; UTF-8 validation of each short string is the suspect,
and was not isolated. The gain of the reader is in decoding only the cells that are needed.
