# A recomputed switch never happened under load

## Who found it

The cluster report had it as a lead, and the leads report reproduced it. Both are by models.

## How it showed

`remote/recomputed_switch_starves_at_push_limit`, with more pushing clones than `max_pending_push_count`.

## Cause

The switch blocks the pushes to its branch, which then hold all permits of the queue, and it needed one itself.

## Fix

The coordinator's changes need no permit. It submits one at a time.

## Attempts that failed

None.

## Cost

None.

## Tests

The script.
