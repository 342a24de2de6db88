# The start of the feed for a clone that is ahead of its last pull

## The problem

`watch` promises that the clone's rows plus its lines equal the remote's rows. After a claim, a `push` or `merge origin/main`, the clone has commits that follow its last pull, and the
remote may have put other commits before them. The feed [omitted the clone's commits and printed the others unchanged](../bugs/fixed/feed-skips-merged-value.md), so a counter
went from 0 to 10 in a copy that had 1 and should have had 11.

## Options

Only the last one was built. The others failed on paper, each on the case named.

| Option | Outcome |
|---|---|
| Refuse, and ask for a pull | A claim followed by `watch` is ordinary use |
| List the clone's commits too | A claim that inserts an event then inserts a row that the copy has, and `before` is not the copy's value |
| List only their changes to rows that an earlier line touched | A row that a migration derives from two late commits is in neither the copy nor an earlier line. A +1 and a -1 of one batch cancel out, and are in no line at all |
| Begin with a line that undoes the clone's commits | It is exact, but a reader that takes lines as events sees its claim undone, by a commit that does not exist |
| Compare with the remote's rows, as `diff` does | It needs a mirror, and a watcher holds no data |
| **Follow the difference between the copy and the remote through the lines** | Kept |

## The design

The difference starts as the effects of the clone's own entries. Each omitted line changes it by its inverse. A listed line keeps the cells in which the copy equals the remote, and
its other cells go into the difference too. What remains after the entry of the last omitted commit is added to the last line that lists the row. Every change then starts from the copy's row,
and no line is invented.

The commits to omit are found by their IDs in the feed, not by the clone's record of its pushes. That also covers a merged commit, and a push whose reply was lost.

## Cost and limits

- A clone without commits beyond its last pull does no further work. Any other reads the feed until it has seen them all, which for an unpushed commit is to its end, before its first line.
  It reads that part a second time only if another commit precedes one of its own. This was not timed.
- The entries do not record row changes for a bulk write, nor for a late commit in the newer version. If such a commit follows an unpulled one, `watch` asks for a pull. So does a difference of more than 100,000 rows.

## Resuming

At first a cursor was only a position, so a reader that restarted between those lines [got the clone's commits](../bugs/fixed/resumed-watch-repeats-own-commit.md). Only the last option was built.

| Option | Outcome |
|---|---|
| Compute the difference again from the clone | The clone can have pulled or claimed since, and a cursor is valid with any clone |
| Keep it in a file of the clone | `watch` does not change its clone, and the file could never be removed |
| Refuse every cursor of those first lines | A reader that is stopped after an ordinary claim would have to read all rows again |
| Name the omitted commits by their positions | After a restore of the remote, those positions have other commits |
| **Put the remaining commits and changes into the cursor** | Kept. A commit is named by 8 bytes of its ID |

That option had been rejected because its size has no bound. It has one now, and only a cursor beyond 8 KiB of encoded remainder is refused. The usual remainder is one ID, because a change
that a line keeps as it is needs no replacement.
