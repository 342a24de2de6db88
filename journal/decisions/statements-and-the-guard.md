# How the statements of a resolution pass the guard

## The problem

The commit of `resolve --sql` descends from both sides, so that it supersedes both. To the guard, its author has therefore seen and accepted every write.
In fact the author saw rows that no merge had checked: the remote's row under a conflicting key, two rows with one UNIQUE value, and references that are
checked only once no writes conflict. An independent check found eight ways in which that gave wrong rows without an error. Earlier fixes had each compared
the sides' rows for one such case.

## The options

| Option | Result |
|---|---|
| Remove the guard's exemption for resolving writes, and record no rewritten references | Not built. Stored resolutions rely on the exemption, so accepted logs would get new conflicts. A key update of a child would still supersede its author |
| Store the shown rows and parents in the stopped merge, and compare them when it completes | Not built. It needs a new format, and it refuses the last step and not the one that did the damage |
| Ask the guard about the affected rows and references before the commit is made | Chosen. It needs no format, and the remote's guard is unchanged |

## The rule

The statements are refused in these cases:

1. A row that they write or refer to is not the one that the writes in effect give, or a row that they move is absent after their own choice.
2. They write a reference whose value no row or several rows have.
3. They did not assign a reference, but wrote it or its parent, and the guard cannot prove that its authors meant the parent that it now has. A new row may
   supply the parent that a listed conflict lacks.
4. A newer version has written a cell whose assignment it would override without a conflict.

A later choice is refused if it changes the status of a write that the statements built on, unless it discards their write too or a conflict still names the row.
They build on the writes to their key, a key change also on those to its cells, and an assigned counter on its increments. Everything that this needs is in the
parts of the resolution.

## Wrong guesses

The guard's shortcuts assume that the parent has the referenced value: the reference was valid at the start of the window, or a resolving write has settled it.
Neither holds when the statements give the value to another row. The new generator, `statements_mixed_with_choices_keep_rows_and_parents`, showed that in 2 of
its first 3,000 seeds, after all scripts had passed.
