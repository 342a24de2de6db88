# A write to a copy without lineage needs a proof of its source

## The problem

A migration that selects one row of several, as `row_number()` or `LIMIT` does, stores no lineage. The merge inferred from trials and changed cells that a copy had passed to another row,
and accepted a write wherever it had inferred nothing. Four rounds of fixes had each added an inference, and a search of 10,000 hostile histories still found three misses.

That figure understated the class, because the oracle had one ranking query in a sixth of its histories. `Mix::RANKINGS` has one of six queries in every history: a window, the same behind
a union, `LIMIT`, `NOT EXISTS`, a ranked join and a filter. **The engine missed a conflict in 20 of its first 600 histories.** All 20 had the union, and two candidates with equal cells.

## The options

Only the last one was built.

| Option | Why it lost |
|---|---|
| Store the sources as lineage | The lineage is part of each base hash, so published migrations would become irreproducible. Limited to new migrations, it would have kept all inferences for the old ones |
| Conflict on every unseen change that can select a source | Each late insert would conflict with every write that the newer version has made to a ranked table |
| Rebuild the author's rows, and run the query on them | It is exact, and would end the stops below. It needs a rewind, a merge and a whole evaluation for each author, and the older version in a clone |
| **Record what is confirmed, and conflict otherwise** | Chosen |

## The decision

1. Each late entry compares the *source keys* of the affected copies before and after it. The keys now pass through unions, `DISTINCT`, groups and recursions. A copy whose keys differ, whose
   source is replaced, or whose query carries no keys is *unconfirmed*. Equal cells confirm nothing.
2. The entry lists those copies, and states that all others are confirmed. An entry without that statement, such as one of release 0.2.0, confirms none.
3. The guard accepts a write or a reference only with a proof. It starts at a view in which the write was valid, follows confirming entries, and ends at a view that agrees with the
   merged rows on every write that can select a source. The views are the author's, the log before the merge, and the last header of a merged remote branch.

No row, lineage tree or root hash changes. The record is two further kinds of redirect.

## Each change by itself

| State | Missed conflicts | The newest side cannot win |
|---|---|---|
| Before, seeds 0 to 599 | 20 of 600 | 12 of 600 |
| With the proof, seeds 0 to 1,199 | 1 of 1,200 | 13 of 1,200 |
| And for deletes of absent copies, seeds 2,000 to 2,499 | 1 of 500 | Counted as a stop |
| And with written keys from the log | [None](../bugs/open/oracle-histories.md) | Counted as a stop |

The first remaining miss was a delete of a copy whose source a later commit gave another key. Such a delete now merges only if the source is known to be deleted. The second had more unconfirmed
copies than an entry lists. The written rows were then found by comparing the head with the base, which omits a row whose writes have restored its values.

## Wrong guesses and failed attempts

- **The open seed, hostile 307196, looked like a bug of bulk commits.** It was the rarest form of a frequent one.
- **A clone's later commit as a valid view.** That would end most remaining stops. But a clone does not check a revert or a reset against late commits, so its commits prove nothing.
- **Deleting the trials.** They also decide whether a group has kept a member, and whether a source is deleted. Two client tests failed without them, so they stay for those two questions.
- **No keys through a recursion.** The conservative rule then stopped a harmless rename, and `theirs` discarded an unrelated cell.
- **The own cells of a copy as its identity under a constant key.** Behind `LIMIT` every cell counts as an aggregate, so there were none.

## Cost and limits

Nothing was timed. The counts of work in `cost.rs` and `guard_cost.rs` pass unchanged. A migration without such copies records nothing. Otherwise a late commit that changes a selecting column evaluates the affected part
of the query twice, unless the key is a plain copy of the source's. A write to such a table reads the entries that its author lacked, if one of them is late.

In about 1% of these histories the incoming side cannot win, mostly because it has reverted a source after writing its copy. `Mix::RANKINGS` counts that as a stop, and requires that the target wins.
The other generators still fail on it.

A group is confirmed by its least member, and otherwise by the rule on candidates. A group that copies nothing but its key and aggregates is no copy, and keeps the former rules. Where the key comes from a joined
row that supplies another cell too, the copy is that row's, whichever row is ranked first.

## Tests

`rankings_match_the_oracle`, the `RANKINGS` histories in `model/regressions.rs`, and `crates/client/tests/client/selected_copies.rs`.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

These late changes conflict with concurrent newer commits.

| The late commit | Conflicts with |
|---|---|
| Makes a migration give a primary key, or a unique value that a foreign key refers to, to another row, also by updating a key that the migration converts | A reference to that value |
| Gives the ordinal of an identical row (`ON DUPLICATE KEEP`) to another one | A write, a delete or a reference to that row |
| Takes the last row that an author had from a row that collapses several | That author's writes and references to it |
| Makes a migration select another row for a key, by a rank, a comparison with other rows, a filter or a join, even one with equal cells | A write or a reference to the copy |
| Changes the key of a row, or replaces the row, that a migration copies through a common table, a subquery, a view, a join, a recursion, `DISTINCT` or `GROUP BY`. A group stays the same row while it keeps a member | A write or a reference to the copy |
| Frees or takes the content key of a row that a migration inserts, which then gets another ordinal | A write or a reference to the inserted row, and a reference to the row whose key it takes |
| Changes a JSON array or another list whose positions became keys | A write or a reference to a position whose element has changed |

A copy through a common table, a subquery, a join, a union or a recursion has no lineage. A write or a reference to it merges only if the copy is
proved to have the source that its author meant. Each late commit confirms the copies whose source rows have the same keys as before it.

Nothing confirms a copy if the author lacked a commit from before the upgrade, or had late commits of its own that an unseen one precedes. The same holds behind
`EXCEPT`, `INTERSECT` or a recursion with `UNION`, and for a late commit that an earlier release accepted. The rule then compares the *candidates* for the copy's key,
which are the rows that have the key's values. An unseen write that adds or removes a candidate conflicts, unless the copy is a group that keeps a member. If the key has several different
candidates, or is computed, any unseen write that can select another row conflicts too. So does an unseen change of a list whose positions became keys.
A delete of a copy that no longer exists merges only if its source is known to be deleted.
