# Restoring the weakened checks

A model's review of 7ea545e6 listed ten checks that had become weaker, and five corrections of the oracles that nobody had tested against a faulty engine.
Other models restored most of the ten. A model that had written none of their changes then read each, and restored the rest. Nobody else has read those last changes.

## Verdicts on the changes of others

Each verdict comes from reading the change beside the former test, unless it names a run.

| Change | Verdict |
|---|---|
| The fault checkers fail on a wrong replay | As strict as required. Both look for the warning and for the store's file, which outlasts a daemon. CI requires each to catch an injected wrong delta |
| The client's tests with tails | As strict as required. CI runs the whole binary in both modes |
| The timed probe of eight stall scripts | **Two were weaker.** Their fixed limits of 1 s and 3 s had come to grow with the time of an idle sync. They are fixed limits again. Three limits are as before, and three keep their floor of 5 s but grow with an idle sync instead of with the migration |
| Pulls at the limit of a tail | **Weaker than required.** It accepted no compaction at all, and so a history that misses the limit. It now requires exactly one, and passed three runs and its control. The cost of reads [has been measured at 199,000 commits](../decisions/mirror-deltas.md#reads-over-a-tail-of-many-pulls), where it misses its limit. That bug stays an expected failure |
| The handshake queue | As strict. The tests bound the threads, the queue and the sockets, and keep the order |
| Expected failures that could also pass | Stricter, because none may pass. `stale_edit_reads_all_row_writes` counts only the merge thread's work, so a fix must not merely move the reads to a preparation without charging them |
| The host fault checker | Stricter. A killed command excuses no discard and no missing result, the self-test has that corruption, and CI runs it. A discard that an error message names counts as listed, but only for the named commit |
| Reads of the state file, from 12 to 13 for a commit and from 12 to 14 for a sync | Accepted. Each write now reads the marker once. A commit replaces the state, and a sync also annotates it. The limits on writes, syncs and all operations are unchanged |
| `build_stops_garbage_collection` | Accepted, although its limit for automatic collection has doubled. The original limit was the very size at which a collection becomes due, so a correct store could fail it. The factor over the live size is that of the control, and the original limit applies after `gc`. The code before the fix exceeds the new limit by two thirds |
| The catch-up of a built version, with three passes instead of two | Accepted. The counts are still exact for the same ratios. The third pass is the new one with normal priority, which another test pins |

## Excuses of the oracles

An excuse lets the engine report a conflict that the oracle lacks. These now apply only to the rows in the table. Each test of fixed seeds asserts the exact count of every excuse, so a change of the merge that adds a false conflict fails it.

| Excuse | It covered | It covers |
|---|---|---|
| A bulk write | Every conflict after any bulk commit | A conflict that names a row of a bulk write |
| A dropped row | Every loss, if any migration could drop rows | A row that the oracle's cleanup or ranking drops too, or a row of a table that a later migration ranks or numbers |
| An untraced move | Every such conflict after any late commit | A ranked copy, a reference to one or a group, after a late write at an older version |
| An updated reference to a copy | An update in any commit | An update among the merged commits |
| The incoming side cannot win | Any untraced move in a history with rankings | A stop whose conflicts all concern ranked copies |
| An amendment at an older version, in the simulation | Every conflict of existence | One whose row comes from the amended row |

The narrower rules exposed one false conflict, hostile 176. A reordered log reports that a `REKEY` would drop values of a row, after two codes were swapped and a choice deleted one of the rows.
The oracle had excused it because the same history has a ranking. It has the kind of hostile 2200, and is [an expected failure](../bugs/open/oracle-histories.md) whose cause was not sought.

The simulation's other excuses already named their keys. They remain wide, because that oracle has no rules for such keys: its 2,000 histories have about 20,000 excused conflicts, of which 18,000 concern an amended row.
Only the other oracle compares those conflicts.

## Mutations

`Mutation` in `crates/history` exists only with debug assertions, so the tests need no second build and a release has none of it. Each test requires that its history passes without the mutation, and fails with a given message under it.

| Correction | Mutation | The oracle reports |
|---|---|---|
| Instances in effect are counted | Two instances may be in effect | A missed conflict |
| The same | A copy outlives a concurrent revert | A missed conflict |
| A discarded write returns only if a restore names it | A retracted delete returns with another amendment of its row | Other rows |
| A dropped row may equal a published one | Any row may be dropped under a key that was dropped before | A missed conflict |
| A row that regains its key has not moved | No move at an intermediate version counts | A missed conflict |
| An acceptance covers the row's older version | It covers every older row | A missed loss |
| The same | It covers concurrent writes | A missed loss |

A search of the random histories, which was stopped after about 1,000 seeds, did not detect the last mutation, and first detected the one before at seed 1108. Two clones rarely accept the loss of one row concurrently.
A new history lets all clones resolve before any pushes, and detects it at seed 37. So the oracle was right, but its generator hardly reached that rule.

The token checker now accepts a dropped row with the cells of a published one only if the publication dropped that one too. Hostile 71452 still passes.
`choice_between_a_revert_and_a_child_of_the_moved_row_lists_both` has literal row counts and listed tables for the case of hostile 200306 and 201379. The choice against the revert lists the copy as kept, and the other lists the child as discarded.

## The client's models

A resolution of uncommitted changes may or may not be in a pushed commit, and the token model had therefore made every write that it lists optional. A write that it kept could thus vanish.
Such a decision now leaves a choice only where it changes a write's status, so each write is present or has been listed as discarded. The fixed seeds pass. No mutation tests this rule.

The ten tests that had stopped running an unattended choice now run it in a copy of the clone, and require the listing and the root hash of the attended one. All agree, except for one case in which `ours` must stop,
because it would also discard a row outside the conflict.
