# A reference is one value in the guard, and not in the commit

## The problem

An independent check, by a model, found five ways to a parent that no author meant: a revert or a choice of one column, two joined inserts with merge rules,
an action over a joined insert, and `MERGE SUM`.

## The options

| Option | Why it lost |
|---|---|
| Record every column of a changed reference as written | Two foreign keys often share a column, such as a tenant. Edits of different references would both write it, conflict if both had read it, and block each other's reverts. Stored commits would stay unprotected |
| Record an operation index for the columns | The guard takes a linked cell for a foreign key action, and a bulk write would need an entry for each row |
| Refuse merge rules on referring columns | `MERGE LATEST` on an owner is ordinary, and published schemas have it |
| **Check the merged value in the guard, and derive the operation from the schema** | Chosen |

## The decision

One of the newest writes in effect must have meant the merged reference. For each column, it either wrote the merged value, or had the other writes to that
column with their present status. A joined insert counts as a write of its columns with a rule. A discarded write is harmless if a later one had superseded
it, or if the author left the reference NULL.

The columns of one reference that a commit updates are one operation, so a choice discards them together. That is computed when a resolution lists the
operations, and so holds for stored commits too. No format changes.

## Cost

A foreign key with one column and no rule is not examined, as before. Nothing was timed.
