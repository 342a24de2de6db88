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

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

A new clone holds only the end of the log, so it may lack the commits that directly
follow the backup. So does a clone that has lost its store, and one that has never pushed and has skipped more than 50,000 commits
by copying the remote's rows. It then pushes the commits that it has, and keeps all of its rows on the branch `before-recovery`.
An older clone can still push the rest, and no commit applies twice. But the remote merges the two parts as concurrent
commits, so they conflict where they wrote the same cell. Under `MERGE MAX`, `MIN` or `LATEST`, they conflict only if
the rule would keep an earlier value against a write of the newer part. No rule merges a row that the newer part inserted
with an earlier row under its key. Until the older part is complete, an unpushed write from before the recovery counts as part
of it. A recovered commit also conflicts with writes that were made after the restore.

| Conflict | Command | Result |
|---|---|---|
| The newer clone's commits need rows that are still lost, or meet rows that the lost commits had changed | `resolve --ours` | The named rows become those of the clone. Repeat it if they refer to further lost rows |
| The older clone's commits meet the newer part | `resolve --theirs` | The row is the result of the older writes followed by the newer ones |

`ours` is refused if the conflict is at a schema version that the clone does not hold, and a later migration computes or rekeys
the row. Recover an older clone first in that case. A clone between two others uses `theirs`, which treats the rows that the
remote has not written since the backup as `ours` does. Recover three or more parts from the oldest to the newest.
If an older part arrives after a newer one, `theirs` is refused where it would have to discard a key change of the older part, or a write from
before a migration that changes the row's key. Write the rows with `resolve --sql` for a key change. Otherwise choose `ours`, and repeat the newer writes that it
lists as discarded.

The remote computes a lost migration again, so an irreproducible one gives other rows than
0.1.0 had published. The push then fails once, and keeps the former rows on `before-recovery`. To notice that, the first clone that
recovers a migration computes it too. If its log does not reach back to the backup, it keeps its rows on that branch in any case, and
fails only if the remote had the same rows as at the first upgrade.

To replace a lost migration by another one, publish the new file under its number. Each clone that has the lost one then
runs `migrate abort`, `migrate` and `sync`. The abort replays every commit that fits, also those of
other clones, and each applies once. It needs a clone whose log reaches back to the backup.

Recover `main` before other branches. On a branch that the backup lacks, `push --recover` creates it again from the
last entry that it shares with a branch of the remote, and applies the migrations that `main` has again. If the clone's log does not reach back that far, the branch starts
from the current `main`, provided that `main` has been recovered. Since `main` may still lack older commits, the clone
then keeps the branch's rows on a `before-recovery` branch. Otherwise the command fails and changes nothing, and the rows
can be copied to a new branch with `export` and `import`. Only `branch -D` deletes a `before-recovery` branch.
`merge` cannot copy the rows whose commits that branch lacks, and fails if it finds other rows but no commit to merge.

A backup can hold a deleted branch whose name a lost branch has reused. Each branch has an ID, so `push --recover` then fails until
you delete the remote's branch or give yours another name. Branches from releases up to 0.2.0 have no ID, so their recovery fails
whenever the backup's branch has a commit that yours lacks. Recover yours under another name, and `merge` it. If the clone's log does not
reach back to the backup, recover such a branch from another clone first, or `export` its tables.

Before `branch -d` deletes a pushed branch whose commits no other local branch has, it asks the remote. It refuses if the remote
branch was deleted or has lost them. It also refuses if the remote does not answer or rejects the token. `branch -D` does not ask.
