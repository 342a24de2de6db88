# A recursive migration ran for ever on a cycle, or filled the disk

## Who found it

The guards report, by a model.

## How it showed

`migration/recursive_path_cycle_blocks_pushes` and `migration/recursive_union_cycle_fills_disk`. A table of two rows
blocked the leader's pushes, or wrote a temporary file without end.

## Cause

Only instructions were counted. Each row of a path query copies a longer string, so 100 million instructions move
terabytes.

## Fix

A migration's recursive common table gets a hidden column, which charges the length of the row that each new row comes
from. The query fails after 512 MiB, plus 16 KiB for each row and 32 bytes for each byte of the tables that it reads, or
on a row above 64 MiB. That depends on the rows alone, so replicas agree. The column's instructions are not counted.

Any query of a migration also stops with `disk_full` when its temporary files leave less than 256 MiB. That is an error
of the machine, and no result of the migration.

## Attempts that failed

None in code. Three designs were rejected on paper. A function around a result changes the column's affinity. A term in
`WHERE` runs once for each candidate of a join, so its count depends on the plan. SQLite's count of spilled bytes
depends on its cache.

## Cost

A recursive step scans its tables once more. An acyclic chain fails if its paths total more than the limit, which takes
about 10,000 levels of 10 bytes. A query without recursion still has no limit on its time: it always ends, and any limit
would fail some large migration. No format changes. The speed was not measured.

## Tests

`path_that_grows_on_a_cycle_fails_its_migration` in the sql crate, and `only_a_query_that_uses_up_the_space_is_stopped`
in the migrate crate.
