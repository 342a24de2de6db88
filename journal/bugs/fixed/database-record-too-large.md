# Many branches of one database stopped all checkpoints

## Who found it

The guards report, by a model.

## How it showed

`remote/branch_count_stops_checkpoints`. With 110 branches of 40 live versions and 400 trees each, no checkpoint could
be written, and large pushes to other databases failed.

## Cause

One chunk held all branches of a database, and a chunk has at most 256 MiB.

## Fix

Each branch is an object of its own. A restore checks each of them, within one memory budget.

## Attempts that failed

None.

## Cost

The database record is at version 3. A checkpoint [no longer encodes every branch](checkpoint-encodes-idle-branches.md). The node of the script needed 2.7 GiB.
One branch with about 1.4 million trees would still exceed the limit.

## Tests

The script. The backups of both earlier releases are restored in `crates/cli/tests/cli/compatibility.rs`.
