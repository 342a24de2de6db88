# `serve --follow` stopped without a warning, and did not resume

## Who found it

The independent checks of daily use and of the clients, by models.

## How it showed

After a branch merge had stopped in its clone, the server served old rows and printed nothing. After its own pull had stopped at an uncommitted edit, it stayed stopped although a client took that edit back.

## Cause

The follower treated every stopped merge as a reason to sleep, outside the path that reports errors.

## Fix

A stopped merge is an error like any other, so it is reported once. A stopped pull without choices is repeated as soon as the clone has changed.

## Attempts that failed

None. Repeating a stopped pull at every poll was rejected: it costs a disk sync twice a second, and replaces the conflicts while a user reads them. So a conflict that only a
later commit of the remote ends still needs a `pull` or a `resolve`, which the warning names.

## Cost

None for a follower that runs.

## Tests

`clone/follow_stalls_silently_after_stopped_merge` and `clone/follow_stays_stopped_after_conflict_is_gone`.
