# The read path of a query

## Problem

A point select, an indexed range and a scan were level with DoltLite: 17 against 16 µs, 0.68 against 0.93 ms, and 2.3
against 2.2 s. Profiles were flat. In a scan no function had over 11%, and about half of the time went to finding, reading
and decompressing leaves, all on SQLite's thread.

## Changes, each by itself

The `replay` example on the data of `benchmarks/queries`, 6 million rows, without LTO. Variants ran alternately, each in a
new process on 12 cores, while other cores were compiling. All returned the same rows. The figures are the median and the
range of 3 runs for scans, 25 for the point select, and 5 otherwise.

| Change | Query | Without | With |
|---|---|---|---|
| One read of the state file instead of five | Point select | 22.9 µs (21.9-31.2) | 19.3 µs (18.1-20.4) |
| The segment of the last hit is probed first | Scan on one core | 1.98 s (1.92-1.99) | 1.70 s (1.67-1.74) |
| | Indexed range | 0.73 ms (0.70-0.77) | 0.75 ms (0.74-0.77) |
| Up to eight threads read ahead | Scan with an equality | 1.98 s (1.92-1.99) | 0.33 s (0.31-0.35) |
| | Substring search of 100,000 issues | 93 ms (92-101) | 70 ms (69-71) |
| Both of the last two | Scan with an equality | 1.98 s (1.92-1.99) | 0.31 s (0.24-0.31) |
| | Scan with `LIKE`, which only SQLite tests | 2.03 s (2.01-2.04) | 1.01 s (0.94-1.12) |
| | A scan that stops just after the threads start | 1.8 ms (1.7-2.1) | 3.9 ms (3.5-4.1) |

The last row is the worst case, and takes five times the CPU time. A complete scan takes 1.0 to 1.3 times as much. Threads
start after 8,192 entries of one range, or 256 if each needs a row lookup, so short queries never start any.

A query outside a transaction also no longer compares its snapshot with the clone's at the end. I did not time that.

## What failed

The first workers sent shared slices of their nodes. SQLite's thread then freed every node, contending for the allocator
with the workers: 1.37 s and 3.3 s of CPU time, against 0.88 s and 2.2 s with copies (one run each, on a busier machine).
I had expected a copy to be the slower one.

I expected the segment hint to help the indexed range too, whose profile had 8% in index probes. It did not.

## Why the filter is safe

A scan may return a superset of the matches, since SQLite tests every condition again. A worker tests a cell against the
key ranges that an index on that column would read, so it has no comparison rules of its own. All SQL tests also passed
once with parts of one and two entries, which sends nearly every range through the workers.

## Not built

- Filters for ranges, `IN` and `LIKE` on unindexed columns. The planner asks SQLite only for the operands of equalities and
  of other usable indexes.
- Mapping segments instead of reading them. The copy is under a tenth of a leaf's cost, and an I/O error would be a signal.
- Threads for a range of 50 rows. Waking one costs about as much as five lookups.
