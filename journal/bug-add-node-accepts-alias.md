# `add-node` accepted another spelling of a member's address

## Who found it

A lead from the testers, all models.

## How it showed

`remote add-node localhost:PORT` succeeded for the node `127.0.0.1:PORT`, and `remote status` then listed that node twice.

## Cause

Members are compared by the text of their addresses. A node joins only under its configured one, so the new member stayed a
learner that never votes.

## Fix

The leader asks the address for its status, and refuses if a node with another address answers.

## Attempts that failed

None.

## Cost

Up to 0.5 s for each `add-node`. An alias of a node that is down, or that its certificate does not cover, is still accepted.

## Tests

`node_is_not_added_under_a_second_spelling_of_its_address` in `crates/server/tests/remote/operations.rs`.
