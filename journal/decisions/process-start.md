# Process start

Agents run one process for each command, so starting it counts against both the sync budget (25 ms at
p99) and the budget of `sql --commit` (8 ms at p50). The one binary also holds the server, SQLite and
TLS: 28 MB before stripping, with 31,000 relocations.

Each variant below is the same release build of the libraries with one change to the final crate. Each
figure is the median of 500 runs of `hyperfine -N`, in 20 rounds that alternate between the variants.
The clone is on tmpfs, so fsync costs nothing. The machine had 32 cores and a load average of 60 to 170,
which inflates all times: compare them with `/bin/true`, and trust the page faults most. They have not
been measured on an idle machine.

| Variant | `status` | Page faults | `sql --commit` | Page faults |
|---|---|---|---|---|
| `/bin/true` | 1.6 ms | | 1.5 ms | |
| Dynamic, position-independent, glibc's allocator, deferred subcommands | 6.0 ms | 347 | 8.2 ms | 414 |
| All subcommands' arguments built at start | 6.6 ms | 416 | 8.5 ms | 465 |
| mimalloc | 6.9 ms | 440 | 9.2 ms | 523 |
| Fixed address | 4.8 ms | 210 | 7.2 ms | 280 |
| Static | 4.8 ms | 311 | 7.1 ms | 370 |
| Static and fixed address | 3.9 ms | 167 | 6.1 ms | 231 |

`strace` shows that the commands start no thread. `status` makes 115 system calls, and a commit makes two
`fdatasync` calls. On the machine's busy disk the commit took 91 ms on average instead of 8 ms, so outside
tmpfs those two calls are what matters.

## Argument parsing

clap's `defer` builds only the selected command's arguments and saves 0.3 to 0.6 ms. It has a trap: clap's
consistency checks also run only for the selected command, so a duplicate argument ID in `backup` went
unnoticed until that command ran. A unit test now builds every command.

## Linking

The guess was that the allocator and clap would be most of the cost. Relocation and dynamic linking are
larger: each costs about 1.1 ms, and they add up.

Both stay by default. The same binary is a network server that contains C code, so it should keep address
randomization. A static glibc cannot safely load another release's name resolution modules, and
`cargo install` could not apply the flags anyway. `scripts/build-release --static` builds the fastest
variant for hosts where neither matters.

## Allocator

mimalloc speeds up a node ([push pipeline](push-pipeline.md)) and large tree edits
([tree edits](tree-edits.md)). Three alternating runs on 2.5 million rows, in seconds of user CPU time:

| | glibc | mimalloc |
|---|---|---|
| Import | 5.9, 5.1, 4.8 | 5.6, 5.0, 4.5 |
| Rekey | 8.7, 7.7, 7.2 | 8.2, 7.6, 6.9 |
| `UPDATE` of 125,000 rows | 1.85, 1.92, 1.86 | 1.76, 1.36, 1.30 |

It costs every short command about 1 ms, however. So a process starts on glibc's allocator and moves to
mimalloc after 100,000 allocations (later 10,000, see `large-pulls.md`); a commit of three rows makes 3,052. This needs no list of long-running
commands, and also covers a pull that turns out to be large. A second comparison, in which the mimalloc row
is from a slightly older build of the libraries:

| Allocator | `status`, CPU | Page faults | `sql --commit`, CPU | Page faults | That `UPDATE`, user CPU |
|---|---|---|---|---|---|
| glibc | 5.7 ms | 344 | 7.2 ms | 413 | 2.44, 2.31, 2.31 s |
| mimalloc | 6.7 ms | 433 | 8.8 ms | 527 | |
| Switching | 6.3 ms | 379 | 8.2 ms | 443 | 2.16, 1.95, 1.40 s |

The hope was that switching would be free for short commands. It recovers only 40% of the time, because
mimalloc's constructor runs before `main` whether or not it is used: it reads `/sys` and `/proc`, probes NUMA
nodes and maps its page table. Switching stays, because the rest is 0.6 to 1 ms on this loaded machine and a
node is limited by one thread that spent 20% of its time in glibc's allocator. Removing the constructor needs
a change in mimalloc, and is the next step if the sync budget needs it.

For 0.2.0, deleting the switch was tried again, with two builds that differ in nothing else. The method is that of
[command forwarding](command-forwarding.md), with forwarding off. The switch saves 12 to 15% of the page faults, so it stays.

| Allocator | `status`, page faults | `sql --commit` | `sync` | `sql --commit`, CPU in three rounds |
|---|---|---|---|---|
| mimalloc | 581 | 670 | 620 | 8.0, 7.9, 8.3 ms |
| Switching | 513 | 570 | 534 | 7.4, 7.2, 7.8 ms |

## Linking, second round

A forwarded sync spends about 5 ms outside its command. These are medians of 200 alternating syncs of one row, on tmpfs and one node, on reserved cores of a busy machine, without link-time optimization.
It was one run. `/bin/true` took 1.5 ms.

| Program | Outside the command, ms | Page faults |
|---|---|---|
| `anabranch` | 5.48 | 371 |
| With packed relocations (`-z pack-relative-relocs`) | 5.33 | 354 |
| And with the unwinder linked statically, instead of `libgcc_s` | 5.06 | 349 |
| `anabranch-forward` | 3.59 | 109 |
| With both changes | 3.42 | 103 |

Neither change was kept, and each was only a linker argument. Packed relocations need glibc 2.36 at run time, and the static unwinder needs `--whole-archive` and a C toolchain that ships it, for 0.4 ms together.

The 39,000 relocations of the release build write to 165 pages, and no source dominates: 35% point to strings and tables, 23% to functions, 20% to panic locations, and 14% are the global offset table.
`anabranch-forward` avoids them, and the manual recommends it to agents. `fleet` measures `anabranch`, so its syncs are 1.5 to 1.9 ms slower than theirs.
