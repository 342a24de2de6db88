# A rollout took four times a store's initial disk space

## Who found it

Runs of `fleet` on one machine and on separate ones, by a model.

## How it showed

Nodes and hosts with 5 GB of data peaked at 18 to 23.5 GB, and came close to filling their disks.

## Cause

A collection started late, copied segments without garbage, and kept the originals until all copies were complete. A rekey also kept its spill files until its trees were complete.

## Fix

[The decision](../../decisions/bounding-the-peak-size.md) has the rules, the attempts that failed and the measurements.

## Cost

A node collects about five times as often. The whole run takes 3% more CPU time and writes 4% more. A large store has more segments for a lookup to probe, which was not timed.

## Tests

`peak_size::` in the store's tests, and `a_stage_frees_short_spill_files_while_it_reads_them`.
