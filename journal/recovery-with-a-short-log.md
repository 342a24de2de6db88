# Recovery from a clone with a short log

## Problem

A new clone holds the last 256 log entries. If the remote is restored from a backup that is older than those, the
clone's commits name parents that neither side has, and `push --recover` failed. Other clones may hold the missing
entries, and may recover before this one, after it, or never.

## Options

Only the last was built.

| Option | For | Against |
|---|---|---|
| Commit the held changes again, with new parents | Simple | The copies have new IDs. An older clone later pushes the originals, and every increment counts twice |
| One commit with the difference between the backup and the clone's rows | Restores every row from any one clone | Other clones cannot prove which of their entries it covers. Migrations and late commits inside the gap have no meaning |
| Every clone downloads the log back to the last backup | Exact | A day of the fleet is about 170 MB for each store. It fails for an older backup, and taking a backup would have to write to the cluster |
| **A graft for each lost parent** | Commits keep their IDs, so nothing applies twice in any order | The two parts of the history are concurrent if the newer one arrives first |

## Details

A graft must descend from the last entry of the backup. With less, the recovered commits conflict with everything that
they had overwritten. With the remote's tip, they would silently supersede writes made after the restore. No hash links
that entry to the clone's log, so the clone finds it by binary search over the entries' times. That is wrong only if
the new leader's clock is behind by more than the time from the clone's oldest entry to the restore.

The merge used to look for an existing copy of a commit only after the positions of its parents. With grafts a parent
can arrive after its child, and a property test found the child in the log twice. The first fix widened the search only
for commits that looked copied, and the second used the commit's own prefix; the test failed with both. The search now
starts at the last parent's prefix whenever the log has a graft there, which one lookup for each merge decides.

## Columns with a rule

While a graft separates the two parts, they merge as concurrent, although the lost history had ordered them. Under
`MERGE MAX`, a value that the newer part had lowered from 100 to 5 therefore returned silently.

| Option | Outcome |
|---|---|
| Let an incoming commit become an ancestor of one in the log | Not built. Stored ancestors are immutable, and the link is unknown while commits between the parts are lost |
| Report all different values across a graft | Not built. Every timestamp that only rises would conflict |
| Report a winning value if a write after the graft moved the cell from it, or past it, against the rule | Chosen. It applies in either order of recovery |

The test for it found a second fault. The fast path for `MAX` infers an unseen write if the current value exceeds the
one that the author saw. When the lowering commit was lost, it kept the backup's 100 against a later write of 6. A merge
whose commits span a graft now takes the full evaluation, which one more lookup for each merge decides.

## What remains

Cells without a rule conflict if both parts wrote them. `resolve --theirs` in the older clone keeps the later values.
A value that only a lost commit had lowered stays high until a clone recovers that commit.
