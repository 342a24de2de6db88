# The change feed

No command could wait for new work, so idle agents polled, at 12 ms for each empty pull. The target is 50 ms at p99 from an acknowledgement until 1,000 watchers have the commit.

## What a line's changes are

An entry has the commits of one batch, but only their net effect.

| Option | Outcome |
|---|---|
| The commit's own writes, as `show` lists them | Not built. They are not what happened: a counter has the author's values, a write can lose or be discarded, and a late commit has keys that no longer exist |
| One line for each entry, with its net effect | Not built. Three commits of one push that insert, update and delete a row would show nothing |
| Merge each commit again by itself | Not built. A commit without its later resolution has no merged state |
| **Divide the net effect among the commits** | Kept |

A commit keeps its own write where the writes follow from each other and add up to the net effect. The rest goes to the last commit that can have caused it. The test applies a feed to a copy, requires each change to start
from the copy's row, and compares the copy with the remote after each round of concurrent syncs with reverts, both resolutions, key updates and late commits. It passed for 1,500 seeds, and 12 run by default.

Writes that cancel out are the risk, because the entry then does not say what the cell held. They are listed only if the column has no merge rule or their authors had seen the whole log. A row that a migration derives from
a late commit was first given to the last commit that wrote its table, which can precede its cause. It now goes to the last late commit.

## Who computes it

| Option | Outcome |
|---|---|
| The clone, from pulled entries | Not built. A bulk entry has only trees, so a lazy clone or one at an older version would download them, and `--table` would save no traffic |
| The node, pushing over a subscription | Not built. It needs a buffer and a policy for each slow reader, and a second path for catching up |
| **The node, in pages that the watcher asks for** | Kept. A node keeps nothing for a watcher, and a failover is a repeated request |

A cursor has the hash of its entry, so it fits no other history. By default the feed starts at the clone's last pull and not at the present, because a commit between a query and the start of `watch` would otherwise be lost.

## Many watchers

`fleet watch`, with 1,000 processes of `watch` and three nodes on one 32-core machine. The two commits ran in turn, three times each, with 4,000 commits at 555 a second.

| Version | Last watcher, p99 | Push, p50 | Cores in all |
|---|---|---|---|
| Answer at once, with a read barrier for each page (`a1a55c2d`) | 112, 149 and 188 ms | 22, 113 and 235 ms | 22 to 26 |
| Batches and a recent barrier (`b5771f86`) | 37, 37 and 69 ms | 7, 8 and 18 ms | 16 to 18 |

The host withheld processor time in the second and third run of the first version, and in the third of the second. Without watchers, a push took 5 ms.

The first guess was that watchers batch by themselves under load. They do, but only once they have taken nearly all processors, and then the pushes wait too. A node now holds a request for 0.1 ms for each waiting watcher,
and at most 30 ms. A single watcher is still answered at once, and so is a commit that arrives after that time. A profile of a debug build showed 35% of a node's time in the Raft thread while the watchers kept it in continuous
read barriers. A page with commits is right on any member, so a barrier of the last 250 ms now suffices. An empty page still needs its own.

The gains of the two changes were not measured apart. The comparison that was meant to do so shared a target directory, so Cargo reused one binary for both commits. Its six runs, all of the first version, gave 83 to 163 ms.

At 28 commits a second the p99 is 8.6 ms over 2,000 commits. That flatters the feed, because the leader answers its watchers while it answers the push, which takes 12.7 ms instead of 5.3 ms.

## What remains

- One commit of 1 million rows takes 2.6 s through `watch`, four times as long as `export`. Pages of 256 KiB are requested one after another, so a distant watcher also pays a round trip for each. Requesting the next page early was not tried.
- At one commit a second, 1,000 watchers cost the nodes 0.9 cores. Each waiting request gets a keepalive every 50 ms, which is the likely cause.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

| Case | Its changes |
|---|---|
| An increment of a `MERGE SUM` column | Have the remote's values, not the ones that the author saw |
| A write that loses under a merge rule, or that its own sync discards | Are absent |
| A revert, or a resolution that discards an acknowledged write | Show the rows changing back |
| A late commit | Have the keys and columns of the remote's version, and include the rows that a migration derives from it |
| An import or another bulk commit | List every row on one line. `watch` holds a line of more than 256 KiB in `TMPDIR` until it is complete |
| A migration | It has no line. Read the table again when `remote_schema_version` rises |

The remote merges commits in batches, and records only the result of each batch. If several commits of one batch affect a row and
their writes do not add up to that result, the difference is listed with the last one that can have caused it. That also holds for the
rows that a migration derives from several late commits.

| Event | `watch` |
|---|---|
| A node fails | Continues on another node, and neither misses nor repeats a line |
| The remote is unavailable | Prints a warning and keeps trying. It exits with status 5 if that happens at its start, or if `--retry-timeout` is set |
| The cursor is of another database or branch, or of commits that a restore has lost | Fails with `history_mismatch` |
| Its reader stops reading | Stops asking. The remote keeps nothing for a watcher between two requests, and one reply has about 256 KiB |
| SIGTERM or SIGINT, or its reader exits | Exits with status 0 |
