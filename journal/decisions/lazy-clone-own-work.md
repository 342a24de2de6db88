# What a lazy clone stores for its own work

## Problem

The cache of a lazy clone can lose any chunk, and the remote discards a root an hour after its last use. Yet `commit`, `push` and `pull` read the old
values of the changed rows, their parents and their index entries. A laptop that was closed for a week must still deliver its work.

## Options

| Option | Verdict |
|---|---|
| Pin cache entries | The cache would need durable writes and reference counts, and could no longer be deleted |
| Keep every chunk that a writing statement has read | An `UPDATE` that scans a table would keep the table |
| List the paths that a commit needs | It would duplicate the logic of the commit, and become wrong when that changes |
| Make the commit's reads through a store that records them | Chosen |

## Decision

Each write transaction copies the chunks of those reads into the clone's own store. They form paths from the branch's trees, so ordinary garbage collection
keeps them for exactly as long as the branch has that root.

Where that does not suffice, as for a bulk commit, a conflict or an old branch, the operation holds a `RebuildPermit`. The remote then rebuilds the root
from its log, however old it is. A plain statement has no permit and gets `root_expired`, so that an idle reader cannot cause long rebuilds.

A pull names the paths of the clone's own edits, and the reply has their changed nodes. Naming the last 64 reads instead was tried and replaced: they need not
include what the merge reads.

`fetch --complete` is a repair that starts from a clone without the remote's rows. That code already restores branches, stashes and claims.

## Wrong guesses

- Reading only the rows of each transaction was expected to cover their commit. A commit of foreign key actions reads more. Up to 128 changed rows of a
  table, each transaction now makes all reads of the commit. Beyond that the cost stays constant, and the permit covers the rest.
- After a migration, a retained chunk could be only inline in the state file, and not in the store.
- `verify` took the absent children of retained nodes for damage.
- The upload of a bulk commit fetched nodes by hash alone, which a token with `--database` may not do. It now names each node's key in its parent.

## Limits

A lazy clone is no replica. After a restore of the remote from an older backup, it can deliver its unpushed work, but not commits that it had pulled.

## Restricted tokens

Nearly all tests had used the admin token, which may fetch any chunk by its hash. A token with `--database`, as sandboxes have, must name a root and a path. An independent check with such tokens found three reads that did not.

| Read | Effect | Change |
|---|---|---|
| The history of a row wrapped the store, and the wrapper's `find_chunk` fetched by hash | A false `root_expired` | It no longer fetches there |
| The registration of a copied or rebooted clone read the start of the log, before it had named its root | Every command failed, also offline with any token | A lazy clone holds the whole log, so it skips that read |
| On a full disk the cache could not store a fetched path, so the read requested each node again | A false `root_expired`, or a request for each node | Up to 32 MiB of such chunks stay in memory |

Half of the models' lazy histories, and all those with a fault in each fetch, now use such a token. 150 further seeds of the command model, 200 of the token model and 60 with faults passed.
