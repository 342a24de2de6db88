# The guard missed references that had passed to another parent

## Who found it

[The oracle](../../decisions/merge-oracle.md), in 19 of 64,000 histories, and in four more of later searches. Its report printed one history for each kind of failure, so several causes looked like one.
Minimizing every failing history separated them within minutes.

## How it showed

A merge succeeded, and a child had another parent than its author meant, or a late update of a reference was gone.

## Cause and fix

| Seeds | Cause | Fix |
|---|---|---|
| Hostile 10249, resolutions 8679 | A lookup reads back to the target of any amendment. A confirmed swap therefore lengthened the walk of one key and not that of the other, and both ended at one key | Both walks repeat until they have read from the same position |
| Hostile 19619, resolutions 1498 and 14820 | A merged log counted as having accepted the reference if it had the writes that *differed* for the author. It had also had a second swap, which the choice then retracted | The log must have had every write to the parent with its present status |
| Hostile 7928, 25972, 15214, 6740, 18171 and 34056, tracker 2915 | After a late bulk write, only rows with another base value were checked. A parent that an equal row replaces has none, and neither has a shifted ordinal | Such a merge checks every reference that the version's log has written. A parent also counts as changed if its lineage has |
| Hostile 14981 | For a bulk child, the parent counted as unchanged across a late key change. The author had updated that row under its former key at the newer version | A late key change of a table that keeps its keys ends that test |
| Hostile 19364, 13945, 31430 and 201951 | A row consisted of a late insert or reinsert and an equal newer one. Discarding the late insert went unnoticed, although within one version it conflicts | `has_lost_joined_insert` |
| Hostile 37256 | A late commit reopened an issue, so that a cleanup kept a link. The link had no incoming write, and passed to another parent through a newer swap | A reference is also checked if its base value is new |
| Hostile 35656, 26519 and 35449 | A late commit gave a note another parent, which took the former parent's content key or which a cleanup dropped. The computed cell was unchanged, so a newer update overwrote it | An unseen older update of a reference conflicts with a newer update, whatever the migration computes |
| Hostile 300311 | A merged log counted as having accepted a reference although its cleanup had dropped the child, which a late commit of the other log had kept | That log must have had every write to the older versions |
| Hostile 75029 | An insert joined an equal older row that its author had deleted, after that delete was discarded. Within one version this conflicts | Such a row is no late insert |
| Resolutions 210792 | A bulk child records no parent, and its conservative test missed that one of the parent's joined inserts was discarded | It calls `has_lost_joined_insert` too |
| Hostile 409729 | Two equal bulk inserts meant different rows by one UNIQUE value, and an update of one superseded both | They conflict if an update of that reference lacks one of them |
| Hostile 202405 | Two equal inserts referred to different ranked copies, and an update of one superseded both references | Such inserts conflict if an author may lack a late commit |

The oracle had shared the error of hostile 35656. Its rule for converted references had been copied from the engine, and only the checker, which follows tokens, objected.

## False conflicts with the same causes

Uneven walks also made a confirmed key change conflict with a valid child (hostile 15090), and no choice could end that. Neither could one end the conflict of a
bulk swap with an earlier update of the key's former row (hostile 8199). Equal inserts conflicted if their authors had different writes to the parent's key. That comparison
now runs only if an update has superseded their reference, since rule 5 checks both inserts otherwise.

## Attempts that failed

- **Merging a newer delete with a late delete and reinsert whose new row gets another key.** The oracle merges these, and they were 11 of its 35 false conflicts. The exception needed a
  second condition on accepted moves, and a lookup of observers after every amendment, because retracting the reinsert exposed a moved row (hostile 34350). Within one version the same
  history conflicts. The conflict stays, and counts under the conservative rule for a reused source.
- **Deleting the redirects of references.** Rule 5 decides them exactly only if the child recorded its parent's origins. A bulk write and a commit of release 0.2.0 have none.

## Cost

A late commit with more than 10,000 changed rows of one table now reads the newer version's log twice more for each foreign key. A late write under a row whose reference was updated
evaluates all of that row's writes. Neither was timed. The counts of lookups in `guard_cost.rs` are unchanged.

## Tests

`model/regressions.rs` has a minimized history for each row of the table.
