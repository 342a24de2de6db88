# Testing the changes that speed up upgrades

A model that had not written these changes read them and tested the release build of 7b4b76bf, through the command line and as separate processes.

- 0e6412a4, 5a5c1817 and a683a38c: during a build, a store's daemon composes mirrors, stores an initial run and indexes the entries.
- 3f2a9e51: the leader resolves a conflict with a late commit of an older version.

It found two new bugs in the entry index. It found no lost write, missed conflict or wrong row.

## Bugs

**A branch merge fails with `missing` on an undamaged store.** The error is "log entry 46 is not stored here", with the hint to run `verify --repair`.
The store needs an entry index, and the merge must fetch older entries after its first lookup. That happened when the source had itself merged a branch
that forked before the store's 256 entries, and when a bulk write lay between the fork and those entries. The rows stay as they were, and a repetition
succeeded in all three cases. The same history passes without a daemon, and with the build of 96bca3fa.

The timeline of a stage is cached by the tip of its branch, so it outlives the download. `IndexReader` keeps a copy of the branch with the shorter log,
and reports the same missing entry again. The tester saw this in the code, but its first 49 cases on a store with a short log passed.
A merge that lacks only its merge base fetches the log before any lookup.

**Two staged databases replace each other's index.** The name of the index has only the chain hash and the version. If two databases of one store have staged
the same migration, the daemon therefore builds both indexes again every 2 s, without any commit. With 150,000 written rows in each log, it used 18% of a core
over 15 s, against 0.3% with one staged database. That is one run each, on a loaded machine.

## Seeded histories

Each history has pairs of clones that run the same statements, and only the first of a pair pushes. The statements are cell edits, inserts, cascading deletes,
key changes, writes of a `UNIQUE` column and bulk updates. The migrations are drawn from rekeys, backfills, indexes and deletes, and in some runs from joins,
aggregates, `COLLAPSE` and `KEEP`. A model of one table's cells gives the rows that the writers meant, and is checked after each sync that delivers or pulls work.
The other tables are only compared within a pair.

| | Clones that skip versions | Conflicts with late commits |
|---|---|---|
| First clone of a pair | In a store with a daemon, or lazy | Runs `sync --on-conflict`, with a shared store, its own, or lazily |
| Second clone | In a store without a daemon | Resolves by itself, with `pull --on-conflict` |
| Histories that passed | 142 | 228 |
| Comparisons of all rows | 1,840 | 834 |
| Other comparisons | 429 lists of conflicts | 834 lists of discarded writes, of which 605 were not empty |
| Checks against the model | 6,748 | 1,858 |
| Histories with 40% of replies lost | 43 | 28 |
| Histories on three nodes, and kills of the leader | 17, with 20 kills | 63, with 10 kills |
| Also | 168 killed daemons, collections, cancelled upgrades, merged branches | 65 forced retirements, staged upgrades, 13 histories with clients of 7ea545e6 |

The store had the entry index at 337 of 341 switches, and an initial run at 192. The second set of histories did not record whether the leader or the clone
made each resolution. Another 13 histories ended early, because the product rightly refused a generated migration. Two runs were discarded for mistakes
of the tester: one asked for a lazy clone in a shared store, and one omitted `--hard` from `reset`.

## Single scenarios

| Scenario | Count | Result |
|---|---|---|
| `cancel-upgrade`, also with a killed daemon, and with `migrate abort` in the same store | 3 | The index and the initial run were released |
| A forced retirement under pending work | 1 | The commits went to a branch, with an error |
| A restore that loses indexed entries, before or after the switch, with or without `push --recover` | 3 | The conflicts with the new log were found |
| `gc` after all clones have upgraded | 6 | Only the newest mirror remained |
| 1.35 million written rows, which exceed the index, with conflicts before, in and after it | 7 clones | Exactly the 6 expected conflicts |
| Collections throughout a build; in a third each, a killed daemon, or two overwritten bytes and a repair | 24 | The expected conflict and rows |
| A store that was offline for 52,000 commits and a bulk write | 1 | The pending commit was delivered |

## Not tested

- A power loss or a full disk during the preparation, and a daemon that is paused while it composes.
- A preparation that takes longer than the 5 s for which it holds the switch.
- An upgrade that is staged on a branch other than the default one, or copied to it.
- An unforced retirement that races with the leader's late resolution, and many concurrent pushes that all become late.
