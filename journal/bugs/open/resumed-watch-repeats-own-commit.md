# A resumed `watch` lists a commit that its clone had

## Who found it

The independent check of clients, by a model.

## How it shows

A clone has claimed or pushed a commit after one that it has not pulled. `watch` omits that commit. If the reader restarts with the cursor of a line before it, `--since` lists it,
so the reader's copy gets an insert twice. `clone/resumed_watch_repeats_own_insert` shows it. A `pull` before the first `watch` avoids it.

## Cause

A cursor is only a position in the remote's log. It has neither the omitted commits nor the [adjusted cells](../../decisions/start-of-the-feed.md).

## Options

None was built.

| Option | Problem |
|---|---|
| Put the omitted commits into the cursor | Their number has no bound, and the adjusted cells of the remaining lines would still be lost |
| Compute both again from the clone | The clone can have pulled or claimed since, and a cursor is valid with any clone |
| Refuse a cursor of those first lines | A reader that is stopped there would have to read all rows again |
