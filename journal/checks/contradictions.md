# Contradictions in the manual

A model listed every promise of the manual, and found 31 contradictions (CON) and 7 outdated statements (S). "Product" means that
a fix made the promise true. "Text" means that one page was wrong about behavior which the other pages state.

| Entry | Subject | Settled by | Result |
|---|---|---|---|
| CON-1, S4 | `serve` after its clone is replaced | Text | Reads fail. Tried with `psql` on an open and on a new connection |
| CON-2 | An acknowledged commit "survives any crash" | Text | The README names the minority of disks. Two of three are [undetectable](../bugs/open/undetectable-losses.md) |
| CON-3 | A rolled-back node votes before it has caught up | Text | It supports only candidates that have all it may have acknowledged |
| CON-4 | A waiting pull skips the read barrier | [Product](../bugs/fixed/waiting-pull-without-barrier.md) | |
| CON-5, S6 | Losses that the guarantees did not mention | Product, and the known issues | The guarantees link to the cases that are still open |
| CON-6 | "No conflict is false" | Text | Beyond the stated sizes a commit records less, and conflicts more. That is a limit, not a fix |
| CON-7 | Pushes that break a staged migration | Text | They are conflicts once the leader has built it. Otherwise the switch fails and nothing changes |
| CON-8 | A push is "refused whole" | Text | Parts of a long push stay acknowledged |
| CON-9 | 8 MiB or 64 MiB | Neither was wrong | A request has 8 MiB, and grows to eight times that while it has conflicts |
| CON-10 | Commits too large for a request | [Product](../bugs/fixed/commit-of-many-tables-blocks-sync.md) | A new commit is bounded, and an old one is reset and committed again |
| CON-11 | An update merges into a reinserted row | Text | Within one commit, a delete and an insert are the net change of the row, like `REPLACE`. A concurrent update of another cell stays. Both releases document that rule, so the guarantee now says "a later commit" |
| CON-12 | Two inserts fuse under `KEEP` | Product | They conflict if the row cannot be moved |
| CON-13 | `revert` after a later write | Text | The changelog omitted columns with a merge rule |
| CON-14 | `reset --hard` of a merged commit | Text | Only `reset` without `--hard` refuses. Tried with both |
| CON-15 | `reset` of a commit that a copy pushed | Product | The new commit names those that it replaces |
| CON-16 | Repeating `sql --commit --sync` | Text | The error already says not to. The table of statuses now does too |
| CON-17 | Status 5 or 6 for a claim in doubt | Text | Status 6 is for local writes |
| CON-18 | What a claim guards | Text | Synced tables |
| CON-19 | A rebooted voter needs more than a majority | Text | A reboot cannot be told from a rollback |
| CON-20 | The timer of a sole voter | Text | It helps to detect a rollback that is otherwise undetectable |
| CON-21 | A paused process blocks others | Text | Tried: another clone took over a paused rekey after 10 s. A paused write guard does stop collections |
| CON-22 | `status` uses no network | Text | Except for a download of lost data |
| CON-23 | Hidden keys are not derived from content | Neither was wrong | The brief is about `REKEY`. Rows of a table without a key must never fuse |
| CON-24 | An import keeps a content key | Text | An edited row no longer has the content from which its key came, so its export must keep the key |
| CON-25 | A seventh fractional digit | Text | Refusing it would refuse the timestamps that Go and Java print |
| CON-26 | Data of 0.1.0 opens whole | Product | A node suspends one database and starts. The views and migrations that change have upgrade steps |
| CON-27 | Published migrations that are now refused | Text | Checks for unpublished files do not count |
| CON-28 | The last admin token | Text | The last one without an expiry |
| CON-29 | Who may upgrade a branch | Text | A write token, for migrations that `main` has published |
| CON-30 | The number of voters | Text | It is even during changes of the membership |
| CON-31 | Systems other than Linux | Text | The sentence is gone |
| S1, S7 | Deltas in mirrors | Text | The storage format and the journal say that they were never built |
| S2 | A root check that a compaction would make | Text | Nodes and mirrors check every entry. A clone's own branch has deltas, and only `verify` computes its root |
| S3 | The release of each figure | Text | Each page names it |
| S5 | The version is still 0.1.0 | Product | It is 0.2.0 |
