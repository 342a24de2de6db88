# An oracle for the merge rules

## The problem

The engine reads a bounded window of the log, and stores a restore as amendments. The rules are defined on whole histories, with restores that name the writes which stand.
That the two agree was argued and never run. The former oracle could not show it: it had copied the engine's special cases one by one, so it shared their errors.

## First, the model's two failures

The Python model of the rules failed 2 of 2,000 long histories (seeds 101410 and 101681). In both, a late insert and an equal newer insert had become one row. One clone
deleted the late row at the older version, and another the joined row at the newer one. The rules merge that, and the row is gone, which both authors wanted.

It was a gap of the checker. It looked for one row with all tokens of the newer delete, although the older delete had removed one of them. It now looks for the tokens that
remain. Afterwards both seeds, all 2,000 long histories and the 32 scenarios passed, and all 44 faulty variants of the rules were still detected. So the exception that joins
equal inserts across versions was built. The history is the scenario `deletes_of_joined_inserts_at_two_versions_merge`.

## The design

`crates/history/tests/history/model` runs each command in three places:

| Part | Knows | Checks |
|---|---|---|
| The engine | SQL, trees, the window | |
| The oracle (`rules/`) | Whole sets of commits and writes | Rows at every version, the presence of a conflict, the recorded writes, and the verdict of a revert |
| The checker (`checker/`) | Statements, ancestry and reports; each row has a hidden token | That the oracle's rows are those that the authors meant |

The oracle does not choose what a resolution discards, because bisection may select another cause. It merges the engine's amendments as restores, and the checker requires that
the winning side keeps its writes, that nothing returns which both sides had discarded, and that every discarded write is listed. At each conflict both sides are tried, and
the side with the newest version must be able to win. A third of the merges use the remote's index and the others a clone's log, and 15% of the histories store commits of more
than 0 to 2 rows as bulk writes.

The ranking of the model, keyed by `row_number()`, is refused by the product. The port copies the second issue of each title instead, and adds a real `REKEY` beside the
model's `UPDATE issue SET id = code`.

## What it found

The first run had the guard and the choice loop, but no renumbering. 245 of 1,000 hostile histories failed.

| Failure | Histories | Cause |
|---|---|---|
| A side could not win | 169 | The amendment of a reinsert lost its kind |
| A missed conflict of a reference | 37 | A child passed to a row that was reinserted within one commit |
| An invalid commit | 10 | The amendment of a bulk swap counted as a write of a key column |
| A choice discarded a write of the winner, or gave other rows | 2 | Commits that a clone had pulled after its last commit counted as the other side's |
| A write passed to another ranked copy | 6 | Copies without lineage |

Later ranges found a renumbered insert that a choice discarded without listing it, an increment that was lost when a choice retracted the late delete that had hidden it, and
ranked copies whose conflicts depended on the order of arrival. The last one is a bug of 0.2.0 too.

## Where the rules changed

These are corrections of the rules, made in the oracle and in its checker.

| Counterexample | Change |
|---|---|
| A late commit deletes a row that the migration drops, and another inserts it again with equal values. Nothing differs from the publication | A dropped row must have the writes *or the values* that it had then |
| A newer commit deletes a group, and a late commit deletes its last member | A plain delete merges if its migrated row is gone and has not moved |
| A late commit changes the sum of a group that a newer commit has deleted | That conflicts, as in 0.2.0. The model had merged it |
| Late commits change a converted reference and change it back, and a newer commit writes it | A converted reference is a computed cell, so only a changed value conflicts. [This was wrong](../bugs/fixed/guard-misses-passed-references.md), and is undone |
| A user reverts an insert that a merge has renumbered | The revert discards the copy, as in 0.2.0. The model refused it |

One more rule changed for the engine too: two concurrent reinserts of a row conflict even if they are equal, because merging them doubled a `SUM`.
[The histories that still differ](../bugs/open/oracle-histories.md) have their own page.

These corrections followed from minimizing every history that differed. In each, the engine followed the manual and lost nothing.

| Counterexample | Change |
|---|---|
| A late update of an issue leaves the value of its ranked copy as it was, or a revert gives the copy the value that a newer update wrote (hostile 8102, 28603 and 13 more) | The cells of a copy without lineage are computed cells, so only their values are compared. The oracle had followed the source's writes |
| Two clones delete a group, and only one had its present sum (hostile 10754) | The deleting authors must *together* have had the values. The oracle had required it of each |
| One clone deletes two joined inserts, and another deletes the one that it had and had updated (short windows 1646) | Both count as removals of one row |
| A clone migrates on old rows and deletes a row that the published cleanup drops after an update (hostile 53233) | The delete merges, since the row is absent either way. The checker counts the dropped row as deleted |
| Late commits change a dropped row's cell and change it back, and another changes its backfilled count (late moves 4657) | Each *cell* of a dropped row must have the writes or the value that it had at the publication |
| A late commit gives a dropped row another key through an earlier migration (late moves 16510) | It is compared with the same row of the publication, and not with the one under its key |
| Two equal children refer to a late insert and to the equal newer one that it joins (resolutions 201750, with 130 actions) | Those are the same parent |
| A `MAX` write is reverted, a lower one follows, and the revert is reverted (resolutions 19793) | The later write stands. The checker had taken the two for concurrent |

Five more corrections closed histories that the oracle stopped and the engine merged. The engine did not change for them. Each is pinned, and must pass the comparison of rows.
[A second reading](../checks/review-of-oracle-corrections.md) confirmed the engine's rows in all seven.

| Counterexample | Why the oracle was wrong |
|---|---|
| A choice keeps a renumbered row against a concurrent revert (hostile 200306 and 201379, with 130 actions), or repeats the retraction of an insert whose copy it keeps (201175) | Rule 6 concerns concurrent commits. The choice descends from the revert and lists the row as kept, and the retraction reverts nothing. The rule now counts the instances in effect. It thereby resembles the engine's, so only the checker, which is unchanged here, is independent |
| A restore names other writes of a key on which one side has reverted a delete (resolutions 210166, with 130 actions) | "Nothing returns implicitly", but the oracle's restore put that delete back into effect. The checker already had it as discarded |
| Late commits insert a dropped link again with equal values, and a choice gives its parent another key (hostile 71452) | A dropped row may have the values of the publication. The oracle looked for it by its key or its insert, and both had changed. It now also compares the source, and the checker compares the cells, whose references are tokens |
| A late commit changes a row's key at one version, and the next migration gives it its former key (generated 3694) | "A migrated row is the same row as its source". The update reaches that row under the key that its author saw, as `update_stays_with_a_row_whose_key_differs_only_at_an_intermediate_version` shows |
| A choice accepts that a migration drops a row, and the older write of that row is pushed with it (generated 6707) | The user had accepted and been shown that loss, under the row's newer version. The oracle matched acceptances only by version and key |

One correction made the oracle stricter: the delete of a ranked copy conflicts with an older change of that copy's key (rankings 2241).

## Testing the window

With each extension of [the guard's window](guard-window.md) switched off, the first four generators noticed nothing in 600 histories. Their clones sync rarely, so the window
nearly always starts at the beginning of the log. `Mix::SHORT_WINDOWS` has two keys, and its clones sync after most commits.

| Switched off | Failures that it adds in 3,000 histories |
|---|---|
| Every extension for a key | More than 100 |
| The prefix of an amended commit | 24 |
| The same for references | 19 |
| Reading back to an amended write | More than 300 |
| Checking earlier writes against older versions after a change of status | 1 |
| The prefix of the amending commit, that of the newest key writes, or the start of the version for migrated references | None, also in 9,000 more |

The last three rest on their arguments alone. The new generator also found at once that the automatic renumbering discarded a user's delete.

## A restored increment

The checks against late commits ran on the newest writes of a row, because any earlier one had merged before. A restored increment breaks that argument: it returns beneath later
increments, and still counts. One history of 130 actions added it to a row that a late commit had reinserted (resolutions 201195). Reading the code then showed a second way, which
no seed had found. The shortcut that adds a restored difference to the current row never asked whether that row had moved. Both now conflict, and each has a scenario.
`Mix::LATE_MOVES` was added to make such histories frequent, and found two more in 20,000. In seed 19397 the increment had never left the log, but the later write's author had
discarded it, so every amended update is now checked. In seed 15095 a move counted as accepted, because that test combined the log's lineage with an incoming retraction of the source's delete.

## What failed

- **Translating the engine's moves into the model's `renumber` writes.** The model keeps a moved insert in effect and hides it, whereas the engine retracts it. Inferring one from
  the other failed for a copy that moves again, and for a revert of a copy: 130 of 200 histories of identical inserts, and still 11 of 400 after two repairs. With the engine's
  representation in the oracle, the translation needs no inference, and 1 of 400 remained, which was a real bug.
- **Sharing one `LogTimeline` between the merges of a reordered log.** It caches one branch, and gave `UnknownParent` in 130 of 300 histories. That looked like an engine bug.
- **Making the former oracle agree exactly.** On the new engine it reported conflicts in 73 of 600 histories that the rules merge on purpose. It now keeps the values of all merge
  rules, plain conflicts, claims and lost rows on generated schemas, and accepts any conflict on a key that was amended, changed or reused. That is weaker than before on
  those keys, where it no longer compares conflicts. The new oracle does, but only on its own schema.

## What it does not compare

The engine may report a conflict that the oracle lacks only under a conservative rule, and [the count of each is pinned](../checks/restoring-weakened-checks.md#excuses-of-the-oracles). One case is not generated:
a branch that takes a cleanup before `main` has merged it, which the engine checks only at that merge. A choice that
accepts a dropped row is run, but not continued.
