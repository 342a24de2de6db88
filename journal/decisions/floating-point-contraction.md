# Floating-point contraction in SQLite

## Problem

On Arm, GCC and Clang compile `a * b + c` to one instruction that rounds once. The default x86-64 target rounds
twice. If a function of SQLite differs between the two, a migration gives Arm and x86 clones different rows.

## Where it matters

`gcc -O2 -mfma -fno-inline -S sqlite3.c` has nine fused instructions in eight functions, all in `date.c`.
`round`, `sum`, `printf` and the parsing of numbers have none.

| Expression | When one rounding changes the result |
|---|---|
| `seconds * 1000 + epoch`, for `'unixepoch'` and `'auto'` | The sum has a resolution of 1/32 ms. 440 of 1,000,000 fractional times round to another millisecond |
| `(int)(x * unit + 0.5)` | Only if the product is within about 10⁻¹⁶ below one half. At a larger half, the sum has the product's resolution |
| `fraction * 10 + digit` | Only after 15 digits, and then only at a tie between two milliseconds |

The first guess was that `strftime('%f')` on stored timestamps differs. By the second row it does not.

## Options

| Option | Finding |
|---|---|
| `CFLAGS=-ffp-contract=off` in `.cargo/config.toml` | Cargo reads that file neither for a dependency nor for `cargo install --git`. Not built |
| `LIBSQLITE3_FLAGS` | It is an environment variable too, and takes only macros |
| Detect a contracting build, and refuse migrations on it | That would refuse every default build on Arm. Not built |
| Write the date functions in Rust | A second implementation that must equal SQLite's on every input. Not built |
| Round the arguments first (chosen) | It holds however the crate is built, and x86-64 results stay as they were |

Deterministic queries already call the date functions through a wrapper. It now rounds a fractional Unix time to
milliseconds in Rust, which never contracts, so SQLite gets a value that is far from any tie. It refuses the inputs
of the other two rows on every platform. An interactive query uses SQLite's functions directly, since clones
receive its result and do not compute it again.

## Check

No Arm machine was available, so SQLite was built for x86-64 with `CFLAGS=-mfma`, which contracts the same expressions.
Without the rounding, all 440 times gave another result in `cargo test -p anabranch-sql sqlite_build`, as numbers and as
text. With it, none did.

## The related race

`sqlite3_config`, which turns off the memory statistics, ran before the first connection of this crate. Another
thread could already be using SQLite. The compile-time option has the same problem as the flag above, so the call
moved to a constructor that runs before `main`.
