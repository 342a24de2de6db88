# Eager tree updates or an overlay

**Superseded in part.** Only nodes still update their trees eagerly. [Clones](deltas.md) and [mirrors](mirror-deltas.md) write deltas.

## Problem

A commit of the standard workload makes 8.1 tree edits at random keys, and each rewrites a path from
a leaf to the root. That is about half of the cost of a large pull. An overlay would put the edits into one
small tree that readers consult first, and merge it into the others later.

## Both designs

Commit `7eefc4f`, "Add a prototype that compares eager tree updates with an overlay", has both as
`fleet overlay --rows 6000000 --work-directory DIRECTORY`. It times the tree edits and one fsync for
each pull, from an empty node cache, and checks that both designs end at the same trees. It leaves
out the network, merging and history.

The ranges are from three otherwise idle virtual machines with 8 cores, one run on each. The build
had the same prototype on an earlier base, before the changes of `push-throughput.md`.

| Commits in a pull, pulls | Design | Pull p50, ms | Bytes a commit | Warm lookup, µs | Root hash at the end, ms | Merge at the end, ms |
|---|---|---|---|---|---|---|
| 1, 1,000 | Eager | 2.2 to 2.4 | 38,400 | 2.7 to 4.0 | 0 | 0 |
| | Overlay | 1.2 to 1.4 | 27,000 | 3.2 to 4.2 | 38 to 49 | 186 to 234 |
| 100, 100 | Eager | 43 to 45 | 21,300 | 2.9 to 3.8 | 0 | 0 |
| | Overlay | 20 to 22 | 11,500 | 4.4 to 5.1 | 195 to 252 | 837 to 903 |
| 3,400, 10 | Eager | 425 to 454 | 10,600 | 2.9 to 3.5 | 0 | 0 |
| | Overlay | 111 to 135 | 2,000 | 4.8 to 5.8 | 477 to 580 | 1,500 to 1,700 |

The prototype has a flaw: its runs share one store, which does not write a chunk twice. Its second and
third rounds write almost nothing, so only the first is reported. The overlay's final merge finds
the chunks that the eager run wrote, so its time and bytes are too low.

## Decision

Eager updates stay. The overlay makes a pull 1.7 to 3.8 times faster, but only by not computing the
root hash, and a pull must verify that hash. Computing it over an overlay means editing the primary
trees after all, at a cost that grows with the overlay and not with the pull. Lookups are also up to
1.7 times slower, and every scan, diff and migration would need a merging cursor.

## Still open

An overlay for secondary indexes alone would keep the verification, since the root hash covers only
rows. It was not built. Eager edits take about half of a whole pull of 3,400 commits, which took 786
to 1,073 ms on such machines, so neither design alone reaches 250 ms.
