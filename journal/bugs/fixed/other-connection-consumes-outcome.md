# One connection's sync consumed the outcome of another's request

## Who found it
The independent checks of clients and of the cluster, by models.

## How it showed
Two agents shared one `serve`, and one got `08007`. The other synced first and received its script's result, so the first repeated its
write. After a lost claim, the claimant's sync succeeded as if it had won. `branch` discarded a claim in doubt without a word.

## Cause
A request belonged to the clone. Whatever settled it removed its record, and told only its own caller, if anybody.

## Fix
Settling a request stores its outcome for its requester. Each connection of `serve` and of Python is a requester of its own. See [the design](../../decisions/durable-outcomes.md).

## Cost
The clone's state, the claim and the recorded requests have new formats. A program must sync on the connection that had the error, or on a
new one after closing that.

## Tests
`other_connection_consumes_script_outcome`, `other_connection_consumes_claim_outcome`, `new_branch_discards_claim_in_doubt_silently`,
`abandoned_connection_loses_outcome`, the seeded `wire_connections_exchange_outcomes` and `python_connections_exchange_outcomes`, and
`crates/client/tests/client/outcomes.rs`.
