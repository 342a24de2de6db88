# A resumed `watch` listed a commit that its clone had

## Who found it

The independent check of clients, by a model.

## How it showed

A clone had claimed or pushed a commit after one that it had not pulled. `watch` omits that commit. If the reader restarted with the cursor of a line before it, `--since` listed it,
so the reader's copy got an insert twice.

## Cause

A cursor was only a position in the remote's log. It had neither the omitted commits nor the [adjusted cells](../../decisions/start-of-the-feed.md).

## Fix

While any of those lie ahead, the cursor has them as a suffix. [The decision](../../decisions/start-of-the-feed.md#resuming) has the options.

## Attempts that failed

None.

## Cost

Such a cursor has 7 more characters, 16 for each omitted commit, and the adjusted changes, up to 16 KiB. Beyond that, `--since` fails with `limit`
for the lines before the remainder fits, and the first `watch` still continues. Other cursors are as before. Not timed.

## Tests

clone/resumed_watch_repeats_own_insert.sh. In crates/client/tests/client/feed.rs, the 40 seeded histories of
`default_start_leads_from_the_rows_of_a_clone_with_unpulled_commits_to_those_of_the_remote` gained a reader that restarts before each line with another clone, and
`cursor_is_refused_only_while_its_adjusted_rows_exceed_the_limit` has the limit.
