# The structure of a node

## Problem

In 0.1.0 one type, `Context`, had 13 public fields and 66 methods in 14 files. Every module imported it and it imported
every module, so a signature never said what a function could reach. The state lived in three places with two owners:
the pipeline had the speculative head, and the state machine had the proposed and the applied states. The collector had to
read them in one order, and an amendment had to patch two of them. Injected faults were branches in the push path.

## Components

| Option | Outcome |
|---|---|
| A smaller shared value (cluster, storage, states) that every job receives | Not built. It needs the least wiring, but the next field would go there too |
| Free functions with every input as a parameter | Kept for jobs with one or two inputs: tokens, membership, the throttle. With five inputs that move into blocking tasks, the call sites would be mostly clones |
| **One type for each job, whose fields are its inputs** | Kept. The price is `assembly.rs`, about 300 lines of wiring without logic |

The top-level modules now have an order: `state`, `peer`, `cluster_handle`, `storage` and `state_store`, `builds`,
`pipeline`, the jobs and handlers, `machine`, `assembly`. The split exposed one dependency that was never used: a round
could wait for a build while it executed a switch, but the leader merges a switch itself and never executes one.

## One owner of the states

`StateStore` has the head, the proposed states and the applied state, and gives out two guards. One mutex for all three
would be simpler, but a round holds the head for its whole merge, so the commit of the previous round would wait for that
merge. The two locks therefore stay, as private fields with one order. The collector gets all states from one call that
holds both.

The collector used to read the head before the builds' runs, although a run moves from a build to the head. It now reads
the sources first. No failure of the old order was observed.

Each `BranchLog` still carries the two locks that order expensive pushes and switches. A table outside the state would need
a further mutex for each push, and its own cleanup when a branch is deleted or a checkpoint is loaded.

## Authorization

A push was authorized at the connection, at the request and in its round. The first check stays, because no request is read
before it. The last one keeps a push that has waited, for up to minutes, from following its token's revocation in the log.
It now runs only if the head has another set of tokens than the request was checked against, which is a pointer comparison.
A token that expires while its push waits no longer fails that push.

## Injected faults

| Option | Outcome |
|---|---|
| Patch files, applied to a copy of the source | Not built: CI would compile the workspace again at the other path |
| A trait with hooks in the pipeline | Not built: the hooks would still be in the push path |
| **Wrappers around the consensus node and the client service** | Kept. Production code has two `cfg` sites, an import and a `let` |

The node's wrapper skips the read barrier or the wait for a quorum. The service's wrapper rewrites the version that an
old client states.
