# Damage to a node's store

## The problem

0.1.0 repaired a chunk only when something read it, and rejoined the cluster whenever no peer had the chunk.
Three fixed scenarios broke that, although 441 random faults had not:

- A node that had lost a segment voted as healthy. The same loss on each node in turn destroyed rows.
- A damaged result of a staged migration made a node rejoin, load the same result, and rejoin again.
- A chunk that was damaged on every node made each leader step down, which stopped all databases.

Reading the code showed a fourth. Before Raft had started, the member list was empty, so the repairer took
"nobody to ask" for "nobody has it".

## Finding a lost file before the first vote

| Option | Cost at each start | Result |
|---|---|---|
| Read every chunk | The whole store. History grows by about 280 GB a year | Kept only as the repair |
| Trace the references through the segment indexes, as the collector does | Every internal node. By estimate 80,000 reads at 60 million rows, or 27 s at 3,000 IOPS | Not built. A slot has a fingerprint of 20 bits, so it would also miss a few of the 250,000 leaves of a lost segment |
| Name the segments in the checkpoint | One `stat` for each file | Not built. A collection removes segments between checkpoints |
| An inventory file that checkpoints and the collector update | One `stat` for each file | Chosen |

A false alarm costs a full read of the store, so the inventory lists only synced lengths, and no length of a
segment that a bulk writer may still truncate. `power_loss_at_any_step_leaves_a_complete_inventory` checks that. A race
still caused one: a checkpoint listed a segment again between its leaving the inventory and its removal. The
collector now holds the inventory's lock for both steps.

The collector ignores absent chunks. After the loss of a segment with internal nodes it would have deleted
their intact descendants, so it now removes nothing while a listed file is missing.

## The scrub

A physical scrub would read each segment sequentially, which is cheapest for a disk. But it cannot see a
zeroed index sector, and it cannot tell a damaged live chunk from the torn garbage of an earlier crash.
Either case needs a traversal anyway. The scrub is therefore the existing graph copy, with a destination
that counts a chunk as present only if the disk returns it intact. The same code is the repair at a start.

It opens the file by its path and reads with `O_DIRECT`. Through the page cache it would never read the disk
of a store that fits in memory. The default of 200 chunks a second is 7% of a disk with 3,000 IOPS. By
calculation, three million chunks then take about four hours. A restart begins a new scrub.

## A chunk that no peer has

That answer has two meanings. Nodes write checkpoints at different entries, so each has some chunks that no
other needs; a rejoin heals the loss of one. If all nodes need the chunk, a rejoin only causes an outage.

| Option | Result |
|---|---|
| Always rejoin (0.1.0) | Shared damage stops the cluster |
| Rejoin once for each lost chunk | All nodes find it together and leave together, for 3 s each time |
| Copy a peer's state and replay onto it, without a membership change | Designed, not built. It needs a buffer of the entries applied during the copy, and repeats what a rejoin does |
| Compare the nodes' reports, and rejoin only from a leader that lacks strictly less | Chosen. Each rejoin lowers the count, so it cannot loop |

The first version looped all the same. `fleet faults --rotate` found a node that kept the count from before its
rejoin, because only a scrub recomputes it. Loading a checkpoint now requests one.

A committed command cannot be refused, so a replay that needs a lost chunk used to stop every database. Marking
the database as failed and skipping its commands would have been short, but the next checkpoint would then
have dropped acknowledged commits that a returning node could still save. The commands instead form a chain
of chunks that the checkpoint refers to.

The root object of a checkpoint holds the tokens, so a node that loses it can serve nothing. It still
rejoins, and a sole voter then needs a backup.

## Damage to every kind of file

A later check deleted, truncated and overwrote each kind of file under real processes. It found these faults:

| Damage | Result | Cause and remedy |
|---|---|---|
| An input chunk of a committed switch, on every node | No database was served | The builder retried forever while the replay waited. Damage in a run that reuses nothing now counts as the migration's failure, which suspends the database |
| The same before the switch | `push --upgrade` had not returned after 150 s | The same. The upgrade now fails in about 1 s |
| A chunk on every node, then the manual's restore from a backup | The chunk stayed lost | The copy skipped all that the last checkpoint reaches. A restore now reads every chunk |
| A segment of a backup | The next `backup` succeeded and could not be restored | It trusted the previous backup. It now reads it |
| A zeroed `control` file on a sole voter | The node never served again | Its intact store was moved aside. The file has only hints, and is now rewritten |
| A deleted `segments/` | The node never finished starting | Only a store without `control` got its directories |

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

A node keeps a list of its store's files. If one is missing or too short at a start, the node reads all its
data and copies what it lacks from its peers before it votes. While it runs, it *scrubs* the store: it reads
every chunk from the disk, compares it with its hash, and replaces a bad one. A scrub begins at each start, an
hour after the previous one has ended, and at any sign of damage, in which case it reads ten times faster.

If no peer has a chunk, the node tries these steps in order:

1. It computes the data again where it can. That covers the results of pending migrations and the index of
   past writes.
2. If the leader lacks less than it does, it rejoins the cluster and copies the leader's state. A leader hands
   over to a follower first.
3. It reports the chunk in `remote status` and in its metrics, and keeps asking its peers for it. Only the
   requests and upgrades that need the chunk fail.

If the node needs such a chunk to apply a push that is already committed, it *suspends* that database. It keeps
the push and all later ones, fails requests for that database, and serves the others. The database resumes by
itself once any node has the chunk again.
