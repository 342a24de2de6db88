# `ours` discarded a new child that a foreign key action would have kept

## Who found it

The tester of the core, a model, gave the lead.

## How it showed

One clone inserted an issue while another renamed or deleted its owner. With `ON UPDATE CASCADE` or `ON DELETE SET DEFAULT`,
`ours` deleted the issue.

## Cause

Only `ON DELETE SET NULL` was applied to a child that the action had not seen.

## Fix

`ours` applies every action that keeps the child, if its result is valid. For a cascade it follows our updates of the parent's key
or UNIQUE value. If the reference is a part of the child's primary key, the child moves.

## Attempts that failed

The first version wrote that move as a plain delete and insert. The model test showed that a revert of the child's own write then
left it under two keys, so the move is recorded as a key update.

It also let the child of a losing insert follow our different row with that key. A child now follows only a row that both sides had,
or that both inserted with equal cells (merge/ours_rename_drops_child_of_equal_insert.sh).

## Cost

The new reference is a write of the resolution. If a child that moves has children of its own, `ours` stops and suggests `--sql`.

## Tests

`ours_applies_the_action_of_our_write_to_their_new_child` in crates/client/tests/client/resolution_actions.rs, and the script
merge/ours_drops_child_of_updated_key.sh.
