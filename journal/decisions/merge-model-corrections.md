# Corrections to the merge model

## Problem

The starting design defines the merge by a Python model that recomputes a state from its commit set. The engine is
incremental, and a clone holds only one version and the end of the log. A Rust port of the model
(`crates/history/tests/history/oracle`) is the reference for the engine. Where the model breaks the design's own laws
(contents depend only on the commit set; no silent loss and no false conflict), the oracle keeps the laws.

The "model" results below come from running each example through the Python model.

## Where the oracle differs from the model

| # | Minimal history | Model | Oracle and engine |
|---|---|---|---|
| 1 | Version 2 rekeys events by `(issue, at)`. A version 1 commit sets `at = 2`; concurrently a version 3 commit deletes the row | No conflict, and the row exists under its new key: the delete is lost. The same delete at version 2 conflicts | `moved`. A written row is traced through every version |
| 2 | `a` is `MERGE MAX` at version 1, and concurrent commits set 1 and 2. Version 2 drops the rule. A commit that has both writes sets only `b` | A conflict on `a`. If version 2 makes the rule `MIN`, `a` silently becomes 1 | `a` is 2. A cell without a write at a version has its base value, and a changed rule makes the column computed |
| 3 | Two commits in sequence increment `a` to 1 in two rows that version 2 collapses. A commit that has both sets only `b` | A conflict on `a`, between two relative writes | `a` is 1, by the first rule of 2 |
| 4 | Two identical rows take ordinals 0 and 1. Version 1 deletes one; concurrently version 2 deletes one | No conflict. No row is left if version 2 deleted ordinal 0, and one if it deleted ordinal 1. (The model has no ordinals; this uses a transform that numbers the rows) | `moved` in both cases. Removing one of several identical rows moves them all |
| 5 | A cell conflict and a UNIQUE violation at one version | Constraints are not modelled; its comment calls each "one more conflict" | Only the cell conflict. A conflicting row has no value to check, so constraints are checked once a version has no write conflicts |
| 6 | One version 1 commit increments `a` to 1 in two rows that version 2 collapses. A concurrent version 2 commit sets `a = 1` without reading it | A conflict, because two candidates read the cell | `a` is 1. Readers are counted by commit, and a commit is not concurrent with itself |

Rule 1 needs a limit. Tracing stops at a row one of whose newest writes had no migrated row underneath it. Otherwise:
migration 2 moves row 1 to an archive table, a version 2 commit inserts a new row 1, and every version 3 write to that row
is reported as moved. The lineage cannot tell the two rows apart, because it has no entry for a row that keeps its key.
Recording those rows would make the lineage as large as the table in every clone, so the merge reads the row's writes
instead, and only once it suspects a move.

## Engine bugs

Bugs 1, 2, 7, 8 and 12 first appeared as failing seeds, and 9 to 11 as failing forgeries. The others were found by reading the
engine while writing the oracle; the mutations below confirm that the tests fail without those fixes.

| # | Bug | Fix |
|---|---|---|
| 1 | A locally recorded bulk write could not be rewound or merged: the log had only the hashes of unpersisted trees | `record_changeset` persists them |
| 2 | An entry named a copied entry header as a commit, so a branch could not be merged back into the header's own log | It names it as an entry |
| 3 | The false `moved` conflict above | See above |
| 4 | A lookup or an aggregate rekeyed a row that nobody wrote, and no relocation was recorded | Sources also come from the differences of the base and of the lineage |
| 5 | A source row returned under another key after a bulk delete of its target. The conflict depended on the merge order, because bulk writes list no origins | An entry records the origins of bulk-written rows whose source is absent |
| 6 | A clone without old versions missed moves after a bulk late commit, and assumed that filtered rows were in the base | Entries list every affected source or say that they cannot; in doubt the clone fetches the version |
| 7 | Such a clone missed a move from a state that only the author had seen (seed 18,674) | It fetches the version if the author had unpulled late commits |
| 8 | Such a clone named a target that a later migration filters out (seed 71,916) | It fetches the version if the move can predate that upgrade |
| 9 | A bulk write with a malformed lineage was accepted, and later merges of its rows failed | Lineage entries are decoded where they differ from the branch's |
| 10 | The target of an origin was not validated | It is |
| 11 | An entry could retire the newest version of a follower | Replay refuses it |
| 12 | A bulk write with an empty lineage skipped the test of whether a clone can trace it, so the clone missed a move (seed 35,206) | The test depends on the migrations, not on the lineage |

For 5, two cheaper designs were rejected without measuring. Evaluating every bulk-written row on each late insert costs the
size of the bulk write on the most common late commit. Diffing the author's base against the current one misses a row
that survives through a duplicate.

## Wrong guesses in the test

- The oracle kept no write history for `MERGE SUM` cells, so it granted a claim after unseen increments of +1 and -1
  (seed 15,935). The engine was right: values do not matter to a claim.
- A resolving commit's ID changes as it gains writes. When it broke a tie of `MERGE LATEST` at an older version, the base
  that the commit recorded differed from the recomputed one (seed 21,105). The engine reports a resolvable conflict then.
  Resolving commits now have distinct times, as microsecond clocks give them.
- With every entry at time 0, a clone's unpublished upgrade entry equalled the remote's.
- The oracle listed a source once for each path to it, so a `KEEP` rekey followed by a `COLLAPSE` counted one reader
  twice (seed 28,161). That led to correction 6.
- The first 12,000 histories passed while bugs 7, 8 and 12 remained. Each appeared in 1 to 3 of 100,000, so run that many
  after changing how rows are traced.

Seeds are those of the generator at the time; a change to it renumbers them.

## Can the test fail?

Each mutation was applied alone, before fixes 7, 8 and 12, and run against seeds 0 to 3,999 and the directed tests.

| Mutation | First failing seed | Directed test fails |
|---|---|---|
| Two relative writes of equal values merge | 3 | |
| An insert does not reset earlier increments | 15 | |
| Writes are inherited across one version only | 4 | |
| Two commits continue one sequence | 3 | |
| `adopt_flushed` keeps records that the tree has | 982 | |
| A prepared merge survives a late commit | 39 | |
| Claims ignore late writes | 138 | |
| Fix 3 removed | 119 | Yes |
| Lineage differences ignored (fix 4) | None | Yes |
| Fix 5 removed | 41 | Yes |
| Unlisted relocations ignored (fix 6) | 76 | |
| Filtered rows assumed present (fix 6) | None | Yes; written after this mutation survived |

## Result

After the last fix, seeds 0 to 99,999 passed in 361 s on 12 threads (32-core AMD EPYC, load average about 110):

```sh
ANABRANCH_HISTORY_SEEDS=0..100000 cargo test --release -p anabranch-history random_histories -- --nocapture
```

| Event | Count |
|---|---|
| Commits of edits, listed and bulk | 1,389,591 and 394,126 |
| Write conflicts: `existence`, `cell`, `moved` | 1,291,519, 542,372, 158,002 |
| Constraint conflicts: `unique`, `foreign_key`, `check` | 36,173, 25,792, 12,885 |
| `migration` and `claim` conflicts | 413,823 and 19,961 |
| Prepared pushes | 272,981 |
| Pulls that had to fetch an entry or a version | 253,986 and 146,088 retries |
| Failovers, rewinds, retirements | 75,352, 74,667, 24,548 |

A conflict is counted each time a merge reports it. These seeds are also the ones that found the bugs, so they are not an
independent sample.

## Not covered

- Generated cells are integers, NULL and UUIDs. Type changes, hidden keys, `ORDERED BY`, recursive queries and `INSERT` into
  a table that has rows are tested only in `crates/migrate`.
- Retirement happens at the end of a history. Commits that are concurrent with a retired version's writes are not generated,
  because retirement releases the lineage and they then merge as `docs/merging.md` describes under Limits.
- The oracle takes the columns that a statement read from the SQL layer, and the row encoding and key hash from `table`.
- Trees have a few rows, so only the directed test in `large.rs` runs the parallel paths and streams of several batches.
