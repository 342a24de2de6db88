# Backlogs of any size

## Problem

Three limits stranded a clone's commits in ordinary use:

- A pull merges all unpushed commits into one local log entry, and an entry was one tree value of at most 64 MiB.
  Seventy commits of 1 MiB made `pull`, `migrate` and `resolve` fail. One commit of 88 MB over 22 tables failed too.
- A push was cut into requests of 8 MiB, each of which must merge by itself. The resolving commit came last, so a
  request with a conflict had to grow until it reached that commit, and it stopped growing at 64 MiB. A claim sent
  the whole backlog in one request.
- Each failed sync added a commit ID to the state file, which holds 32 KiB.

The options in the tables were compared on paper. Only the chosen ones were built.

## Long entries

| Option | Result |
|---|---|
| Merge the backlog in several entries | A prefix of the backlog may have no merged state, because a later commit resolves its conflicts |
| Several entries, of which only the last has effects | A rewind to one of the others gives rows that match no set of commits, and `--at` and `reset` rewind |
| **One entry, stored in several values** | No rule changes, and it also covers a single large commit |

The log's length no longer tells the first held index, so that became a lookup, and the hot paths no longer ask for
it. The first part has only 128 bytes: the ancestor test reads an entry's leading fields, and used to load all of it.
Nothing here depends on the entry's root hash. The cost is that a command which needs one commit of a very long local
entry decodes all of it, until the backlog has been pushed and pulled.

## Conflicts early in a long backlog

| Option | Result |
|---|---|
| Upload in parts, and merge once | The node's memory grows with the backlog, so the limit only moves |
| Put each resolving write after the last commit that wrote its row | Fails for a cell that the backlog writes from start to end |
| Retract the remote's opposing writes during the push, and restore them after it | Other clones see an acknowledged write disappear |
| **Follow each batch with the part of the resolution that concerns it** | Every prefix that ends with a part merges |

An amendment goes into the first part after its target. A superseding write is repeated after each batch that writes
its row, which is harmless except for `MERGE SUM` increments; those stay in the final commit alone. The parts are
hidden commits of the kind that carries changes through a migration. The first version forgot the commits that
separate rows with equal content keys, which also follow the whole backlog. The second repeated their retractions in
parts that those commits did not descend from. Such a retraction counts as a revert, and a test lost the moved row.

One case remains. If a commit causes a conflict and an ordinary commit more than 64 MiB later removes it, the user is
shown the conflict and has to resolve it.

## Commits in doubt

Commits are sent in order, so the commits in doubt are a prefix of the unacknowledged ones, and the last commit sent
stands for all. A position would have had to be translated at every pull. A flag would have made `reset` need the
network after a pull had already shown the commit as delivered. Dropping the IDs that a later attempt includes needed
no new format. Settling asks about every unacknowledged commit and does not read the IDs, so it will also work if the
mark is one day not synced and all pending commits count as in doubt after a reboot.
