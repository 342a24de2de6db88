# `add-node` accepted another spelling of a member's address

## Who found it

A lead from the testers, all models.

## How it showed

`remote add-node localhost:PORT` succeeded for the node `127.0.0.1:PORT`, and `remote status` then listed that node twice.

## Cause

Members are compared by the text of their addresses. A node joins only under its configured one, so the new member stayed a
learner that never votes.

## Fix

The leader asks the address for its status, and refuses if a node with another address answers. `remote status` shows
an alias that is already a member as down, under its own name, so that it can be removed.

## Attempts that failed

None.

## Cost

Up to 0.5 s for each `add-node`. An alias of a node that is down, or that its certificate does not cover, is still accepted.

## Tests

The script `remote/status_counts_alias_as_voter`, and `node_is_not_added_under_a_second_spelling_of_its_address` and
`alias_that_was_added_while_its_node_was_stopped_is_reported_as_down` in `crates/server/tests/remote/operations.rs`.
