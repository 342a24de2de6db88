# Resolving in the clone

## The problem

The new merge rules give a resolution one tool: it discards or keeps whole writes. The client has four needs that are not such choices.

- `resolve --sql` writes values that neither side has.
- A write at a retired version cannot be discarded.
- In a recovery no write has lost. The newer part's authors had the older part.
- A backlog of more than one request is merged by the remote in batches, and each batch must merge.

The former resolution held writes and amendments in one commit. Each later choice therefore had to edit the writes of earlier ones,
which took `ResolvingWrites` (337 lines) and special cases in most of its other files.

## The decision

A stage's resolution is a *draft* (`crates/client/src/merging/draft.rs`). Choices accumulate in a `Resolution`, which has no writes of
its own apart from moved `KEEP` rows. Whenever rows must be written, the choices so far are sealed in a stashed commit, the writes follow
in another one, and a fresh `Resolution` begins. These *parts* descend from both sides and count as ours. The guard then treats them as
any other commit, so a later choice discards a statement's write as it discards any write, and lists it.

Parts keep their parents. A choice for the commits therefore outlasts a later write or commit in the clone, which is concurrent with the
parts. A choice for uncommitted changes does not, because their commit gets another ID. The next `resolve` says so.

### Statements

| Option | Why it was or was not chosen |
|---|---|
| Every conflict that the statements write first chooses a side, and the statements are then an ordinary edit | A cell can belong to an operation. Assigning a reference that our delete had set to NULL would discard that delete. Two branches that both assign one side's value would also conflict, because each shows another side |
| Choose the sides, and then run the statements again | `INSERT` of a deleted row fails once the choice has restored that row, and `DELETE` no longer cascades to the other side's new children |
| **Run them once, choose a side only for keys and counters, and carry the changed rows over** | Chosen. The row of each decided conflict ends as they left it. A cell that they did not assign takes the value that the choice reveals |

None of the first two was built. The statements still run a second time on the other side's rows, only to see whether they decide a
conflict without changing the shown row.

Two mistakes showed in the existing tests:

- An assignment of the value that was shown changed no row, so the hidden update of a rejected delete won against it.
- A statement that corrected a `CHECK` on a `SUM` cell merged with another branch's choice of a side. Both had been right alone, with 0 and 30, and
  the result was 60. The statement now confirms the increments that it corrects.

Two more showed in trials with the program, and each now has a test:

- Statements that incremented 12,000 counters were recorded as a bulk write, which cannot mark its writes as those of a resolution. Two equal
  resolutions therefore counted twice. Such a table is now listed, and refused if it has more than 4 MiB of changes.
- Both sides inserted one key with a child, and the statements gave the shown row another key. `ON UPDATE CASCADE` then moved the other side's child
  too. That is now refused, as for a duplicate `UNIQUE` value.

A model tester then found three more, of which the first two came from carrying rows over:

- A resolving update accepts the conflicts of its key that its author had. The losing row's later updates therefore passed to the winning row. The choice
  now decides them before the write is recorded.
- The merged rows can show a moved row under both keys. An update of both wrote the second key again after the choice had removed it. Statements
  are now refused if their choice changes any other row that they have changed.
- A cascade moved a child whose reference was itself in conflict. One rule now covers the three cascades: an action is refused if a side has the
  reference, and may mean another row by it.

A last one needed three commands: an update of a child whose insert an earlier choice had discarded inserted that child again, under another parent.
An update is now refused if its choice removes its row.

A `moved` conflict needs a side. So does the conflict of a key that neither side has any more.

### Retirement

A losing write at a retired version is superseded if it is a cell, by a part with the winner's value. So is a statement's write
that conflicts with a newer write of our own side. Otherwise the choice is refused, and the hint
says to choose the other side and repeat the write. That replaces `permanent_moves.rs` and its callers, and changed about 20 tests and scripts. The versions that the
remote's default branch has retired count too. The clone asks for them, with a timeout of one second, only in a branch merge or on another branch, and
only if it has more than one live version.

### Recovery

The port writes the same rows as before: the newer clone's rows for `ours`, and a replay of both parts for `theirs`. The former file had 501 lines,
and three rules for a part that arrives between two others.

The first port had none of those, and discarded the older part's write where no replay was possible. With the middle part last, 9 rows of the 729
combinations were wrong, because the middle part built on the discarded writes. Two repairs were considered:

- Undo the earlier discards when the middle part arrives. That needs a way to tell them from reverts and from unpushed writes that had rightly lost.
- **Discard no published write.** The log's row is written as `Provisional`, and a later replay ignores it. This was built, and all six orders pass.

A wrong guess cost one round. The lost ancestors were looked up among the writes that only the log has. But an older clone usually has the
newer part too, so those writes are common to both sides. That run also showed a loop: each `resolve` repeated an assignment that did not end its
conflict. The draft now remembers its assignments.

### Pushes in parts

Each batch is followed by a part with the amendments that concern it, as before. The former code also repeated a resolution's writes after each
batch, selected by their rows, and moved increments to the first part. That is gone. If a draft has writes, the clone merges each batch as the remote
will, retracts what still conflicts, and restores it in the last commit. It keeps that series only if it gives the same rows. Until the last request
is accepted, other clones do not see the retracted writes. The cost is one more merge of each batch, and it was not measured.

## What was removed

- The settlement of commits in doubt before a pull resolves. No commit is resolved as a private one any more.
- Stashing a delete apart from the reinsert of its key. The commit records a reinsert.
- The separating commits and their parts, and the check of the result for side effects.

## Limits

- Assignments that keep their values are listed one by one. More than 64 MiB of them are refused, and a remote with a smaller limit refuses the push.
- The write that a recovery or a retired cell supersedes stays in effect. [It is listed as discarded](scope-of-choices.md) all the same.

## Tests

`write_listings.rs`, `sql_resolutions.rs`, `recovered_rows.rs` and `backlogs.rs` in `crates/client/tests/client`.
[The replaced tests](../checks/replaced-tests.md#the-client) are listed with their rules.
