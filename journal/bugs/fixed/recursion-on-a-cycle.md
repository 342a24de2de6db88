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

A migration's recursive common table gets a hidden column. In the first arms it notes the longest row with which the
recursion starts. In the others it charges by how much the current row exceeds that length plus 8 KiB. The query fails
after 512 MiB, plus 16 KiB for each row and 32 bytes for each byte of the tables that it reads, or on one row that has
grown by 64 MiB. That depends on the rows alone, so replicas agree. The column's own instructions are not counted.

Any query of a migration also stops with `disk_full` when its temporary files leave less than 256 MiB and less than a
tenth of what was free. That is an error of the machine, and no result of the migration.

## Attempts that failed

The first fix charged the whole length of each row. An independent tester, a model, showed that it failed SQLite's usual
split of texts into words, which passes a shrinking rest from row to row, and so blocked late commits through a
published migration (`published_recursion_exceeds_byte_limit`, `word_split_migration_is_refused`). Its fixed reserve of
256 MiB also refused a migration on a temporary disk of that size (`small_tmpdir_refuses_migration`).

Four designs were rejected on paper. A function around a result changes the column's affinity. A term in `WHERE` runs
once for each candidate of a join, so its count depends on the plan. SQLite's count of spilled bytes depends on its
cache. Passing the previous row's length in the hidden column would make `UNION` keep duplicates.

## Cost

A recursive step scans its tables once more, and computes the results of its first arms twice. An acyclic chain fails if
its paths outgrow the limit, which takes about 10,000 levels of 10 bytes. A cycle whose rows do not grow ends only at
the instruction limit, however long they are. A query without recursion still has no limit on its time: it always ends,
and any limit would fail some large migration. No format changes. The speed was not measured.

## Tests

`path_that_grows_on_a_cycle_fails_its_migration` in the sql crate, and `only_a_query_that_uses_up_the_space_is_stopped`
in the migrate crate.

`recursion_whose_rows_do_not_grow_may_pass_on_any_length` in the sql crate has the split.
