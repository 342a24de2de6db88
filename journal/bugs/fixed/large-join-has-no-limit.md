# A migration's join had no limit on a node

## Who found it

The model that [bounded recursions](recursion-on-a-cycle.md) left it as a limit.

## How it showed

`migration/large_join_blocks_pushes`: two late commits, each harmless in its clone, made a node evaluate 10¹² combinations of rows.
The push got no answer.

## Cause

Only recursive queries had limits. The results of one source row, and all rows of a propagation, were also held in memory.

## Fix

A node measures the processor time, the results and the written bytes of each task, and fails the push or the upgrade with `limit`.
The limits grow with the input, and are settings of the node.

Those measurements differ between machines, so they only decide what is accepted. Clones, replay and the refresh of runs have no limits.
A builder reports an excess and continues, because a follower must finish what its leader accepted. The leader ends the upgrade, which
cancels all builders. The results of one source row are now streamed, and a propagation that outgrows half of the memory limit runs in bulk.

## Attempts that failed

None was built. An instruction limit, as recursions have, depends on the batch, ignores the length of values, and would have made some
published migrations fail.

## Cost

A migration that needs more than the default limits fails until the operator raises them. A push that is not merged apart can still delay
others for the length of the limit. A task on a node reads two files of `/proc` every 50 ms. The speed was not measured.

## Tests

`query_that_exceeds_a_limit_of_its_context_fails` in `migrate/tests/migrate/resources.rs`, and
`a_node_refuses_an_upgrade_or_a_late_commit_whose_query_exceeds_its_limit` in `client/tests/client/migrations/publication.rs`.
