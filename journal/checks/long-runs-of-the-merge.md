# Long runs of the merge's models and oracle

The goal was 10,000 seeds and then 2,000 unseen ones for each of the two models, and 100,000 histories of the oracle, all without a failure. It was not met.

## Runs

Each range ran once, on a release build of commit 4a4078d4 and a machine with a load of 100 to 280. A seed of the token model took about 0.3 s of CPU time, one of the command model 1.2 s, and a history of the oracle 0.12 s.
The time did not suffice for the rest. One process ended without any output, and its 100 seeds ran again.

| Test | Seeds | Run | Failed |
|---|---|---|---|
| Token model | 0 to 9,999 | 10,000 | 1 |
| Token model, unseen | 100,000 to 101,999 | 2,000 | 2 |
| Command model | 0 to 6,699 | 6,700 | 52 |
| Command model, unseen | 100,000 to 101,999 | 2,000 | 19 |
| Oracle, unseen | From 500,000: 13,000 hostile, 3,000 of resolutions, and 2,000 each of late moves, rankings, short windows and trackers | 24,000 | 17 |

A development build of fcef9a78, which has the first three fixes below, then ran further unseen seeds: 300 of the token model with no failure, 300 of the command model with 5, 1,000 late moves with none, and 1,000 hostile histories with 1.

## What they found

| Bug | Found by | Result |
|---|---|---|
| [An abort shifted or lost cells](../bugs/fixed/abort-replays-reused-key.md) | Reading the cause of command 100650 and 100804 | Fixed |
| [An update reached a replaced row](../bugs/fixed/update-passes-to-row-that-undeliverable-commit-replaced.md) | A new model, written because of that bug | Fixed |
| [A restored row moved past a delete](../bugs/fixed/restored-row-moves-past-newer-delete.md) | Late moves 501698 | Fixed |
| [An insert joins an equal row](../bugs/fixed/insert-joins-equal-row.md), in two ways | Command 5483, hostile 560107 | Fixed |

The most serious bug came from a failure that looked harmless, and lay where no model looked: one model changes keys, and the other aborts and retires. `model/reused_keys.rs` now combines them.
It passes 300 seeds, and fails 20 of 200 without the first two fixes. An earlier search of 30,000 hostile histories had found no missed conflict, and these 26,000 of all kinds found two, so more remain.

## The other failures

Every failure whose kind could mean a lost write was minimized and read. No model or oracle was changed to accept one, apart from a panic of the command model in seed 101219.

| Kind | Seeds | Reading |
|---|---|---|
| An unrelated migration changes a conflict | 47 command seeds | [Known](../bugs/open/model-failures.md), and not read again. Each of the two runs passes all other checks |
| The same, reported as a change of the rows | Command 100278, 6528 | The row is listed in one run, and no part of a conflict in the other |
| A statement assigns a counter, or a value that its cell has or that a `MAX` rule exceeds | Command 2400, 4891, 6042, 6112, 6338, 101360, 101624, 102159, 102186 | The model expects another effect than the rules give |
| Two rows of one name, or a row that its author has deleted | Command 2350, 5264, 6635, 100910, 101196 | Errors of the model |
| The model's user cannot follow a hint | Command 101080 and 101417, and probably 4353 and 6377 | Explicit refusals. The first had no hint, and now has one |
| An abort keeps a commit on its branch | Command 1731, and 4616 and 6050, which were not read | The work is kept |
| An increment that a choice has kept returns with its row | Token 101744 | The model had taken it for cancelled |
| A repeated revert omits an insert from its skipped writes | Token 100584 | A bug of the listing. The rows are right |
| A side cannot win, or a false conflict | 12 and 4 histories of the oracle | Explicit stops, [as before](../bugs/open/oracle-histories.md), and not read |

## The size of the merge

`crates/history/src` has about 28,200 lines against a goal of 20,000. Of them, 88 are tests, 2,900 comments and 2,100 blank. `resolve/` has 4,120 against a goal of 3,000, the guard 4,300, the losses in migrations 2,420,
the rest of `merge/` 6,480 and the timelines 2,470. No function is unused, three public ones serve only tests, and the repeated passages are signatures and lists of variants. Nothing was deleted.
