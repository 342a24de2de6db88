# An insert is marked as computed, and two such inserts never join

## The problem

Equal concurrent inserts become one row, so that seeds, imports and content keys need no resolution. An independent check, by a model, lost acknowledged
work in four ways through that rule: a second upsert increment, a key from a counter, a key from a later update, and a computed key beside merge rules.
The only evidence against a join was that both inserts had read a cell. A merge rule, a later update or a table without other cells hid it.

## The options

| Option | Why it lost |
|---|---|
| Keep the cell candidates of inserts that have read the cell | It fixes only the upsert, and changes how stored commits merge |
| A new kind of write, or a flag in the metadata | It needs new formats of the commit, the entry and the working set, which running nodes and clones of the last release could not read |
| Mark every insert whose values come from any table | Two clones that run one backfill or table move would conflict |
| **List a key column among the columns that the insert has read** | Chosen. No write with metadata had one there, so stored commits keep their meaning and no format changes |

Only the first was suggested by the check, and only the last was built.

## The decision

The key rule reports two concurrent computed inserts, within a version and across versions. One computed insert still joins a plain one, because running
the computed one first explains the result. [The manual](../../docs/merging.md#computed-inserts) lists what counts as computed. The statement's text decides
whether a key comes from a sequence. Values that are only copied do not count, and neither do keys that are references.

A wrong guess was that any read of a counter in the transaction should mark a later plain insert. `UPDATE t SET n = 5` reads a `MERGE SUM` cell too,
which the test of a pinned entry ID showed. Only a counter that reaches the client, through a query or `RETURNING`, counts now.

A leader of the last release ignores the mark, so the protection starts when the nodes and both writers have this one.

## A sequence that the transaction advances

Three rounds of testers each found a further statement form that hid a counter, because the forms that join were a list. The question behind that list is whether the second
transaction, run after the first, would have reached the first one's row.

| Option | Why it lost |
|---|---|
| Mark every key that is read from any table | Backfills and table moves would conflict |
| Drop the exemption of `OR IGNORE`, upserts and groups for all counters | Each integer that is no key is a counter, so totals by day would conflict |
| **Mark a key if its transaction advances one of the key's inputs** | Chosen |

An input is a counter, or the rows of a table if the key is a count, a sum, a rank, or arithmetic on a maximum or after a `LIMIT`. An assignment advances a counter if it reads the counter, or
if the counter is local or has a merge rule. An insert advances the rows. The advance can follow the insert, so the transaction keeps the keys until then.

The only exception is proved for each row: a conflict clause covers another `UNIQUE` constraint, whose cells are not NULL and depend on no sequence.

A key that the client passes to `OR IGNORE`, `DO NOTHING` or an upsert of columns with a rule still joins, also after a counter was returned. That statement says what an existing row means,
and marking it would stop `UPDATE ... RETURNING views` beside an upsert of a daily total.

## Plain inserts with integer keys

To detect [a key from an earlier transaction](../bugs/fixed/key-from-query-fuses.md), a trial build marked each plain `INSERT` with an integer key that is no
reference. The two appends to the ledger then conflicted, and the resolution gave the right sum. The trial was acceptable only if a choice between two equal
seeds kept both sides' work. Two clones each inserted the same seed, a child and an increment, and one of them set a note.

| Build | Children | Sum | Note |
|---|---|---|---|
| Without the trial | 2 | 2 | Kept |
| With it, `--on-conflict theirs` | 1 | 1 | Discarded |
| With it, `--on-conflict ours` | 1 | 1 | Kept, as it was ours |

The discards were listed, but an unattended clone would lose work that merges today. A choice that kept that work would instead give the children of
one ledger row to the other, which is the loss that the conflict is there to prevent. The trial was dropped.

The condition could be met only by a choice that joins the two rows, since one key can hold only one parent of both sides' children. Under `--on-conflict` such a choice gives exactly the rows
that the join gives today, so an unattended clone gains nothing, and every equal seed gains a stop.

## A query of an earlier transaction

The trial assumed that the inserting transaction is all the evidence. A seed does not ask for the greatest key, though, and an append does, in the same clone.

| Option | Why it lost |
|---|---|
| Keep the searches of a connection from one transaction to the next | Two `sql` commands, or a pool of connections, would escape it |
| Record every scan that reaches the end of the keys, as within a transaction | Any listing of a table would make its later seeds conflict, as in the trial |
| Store the record in the clone's state | A query would take the clone's lock and sync a file |
| Remove the record at the next commit | One query can number the rows of several commits |
| **An empty file for each table, created by a query for `max` of its key, for its last row, or for arithmetic on its count** | Chosen |

A query that cannot create the file fails, unless the clone is read-only, and [a migration marks the copies of a table](../bugs/fixed/numbering-record-was-missing.md). An insert that cannot tell whether the file exists counts as computed.
