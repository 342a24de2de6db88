# A stale refusal discards a valid late write

## Who found it

The [test of late merges](../../checks/testing-the-speed-of-late-merges.md), by a model.

## How it shows

A late push inserts a child of a deleted parent, and another clone pushes a revert of that delete before the first has pulled. `sync --on-conflict theirs` discards the insert
and lists it, although the parent entry of its resolution has the revert. A plain sync stops with that conflict, and `ours` keeps the right rows.

## Cause

The clone has the conflicts of the state on which the leader's merge began, and the entries of a later state. If its own merge finds no conflict, it treats the
reported ones as open, because only the remote can find some conflicts. It pushes again only if its own tip has moved.

The revert can arrive during the leader's merge, or before the second request, with which the clone fetches the older version.

## Options

No fix was built.

- The leader repeats a pass with conflicts if a related table was written meanwhile. That repeats the most expensive merges under load, and does not cover the second request.
- The clone pushes again if it cannot reproduce a refusal and has pulled beyond the entry on which the leader decided. The reply does not name that entry yet.
  On a busy branch the condition always holds for a conflict that only the remote can find, so this needs a bound, or a check of what the later entries have written.

## Test

`merge/stale_refusal_discards_late_write` is expected to fail. A proxy pushes the revert before the second request, so the script has no race.
