# Identical rows lost a late insert, or survived a revert

## Who found it

The oracle (hostile seeds 21704 and 30566, repeated seed 13902), and the command model (seeds 355, 823 and 952).

## How it showed

After `REKEY id ON DUPLICATE KEEP`, a newer delete also removed an equal late insert of its row's source. After two clones had reverted inserts of identical rows, their merge
conflicted, and either side's choice brought a reverted row back.

## Causes and fixes

**The path of an identical row.** The guard treated identical rows like collapsed ones, which are the same while any source is unchanged, and it left them out of the base row's path. Both walks now follow the source of equal rank.
If a retirement has released that, a change of any identical row counts. An earlier attempt had changed the detection of moves, but no row moves in this history.

**Disputes about moves.** A resolution discarded an automatic move only if the losing side had no other write to its key. A revert of the neighbouring insert, or a new insert, is such a write. The automatic resolution also
confirmed that neighbour, which then disputed its revert. The command model meets this too rarely, so `identical_rows.rs` was written: three replicas that only insert, revert and merge.

| Engine | Histories that fail |
|---|---|
| Before | 17 of 300, all with a conflict |
| With reconciliation | 3 of 2,000, all with a row too many |
| With the reconciliations of two keys combined, instead of one replacing the other | 3 of 5,000, all with a row too many |
| With the guard's rule on instances | 0 of 8,000 |

An insert and its copies are *instances* of one row. Users decide whether the row exists, and moves only decide which instance it has. A reconciliation (`resolve/reconciliation.rs`) therefore takes the newest amendments by users, keeps one instance or none,
and yields if a write in effect built on a status that it would change. The former rule for stale moves lacked that last condition, and fused two rows in seed 30566.

The last three failures were silent, and had been hidden behind the false conflicts. A user reverted one copy while a merge discarded the same copy in favour of another. Two retractions count once, so the other copy stayed. The guard
now looks at all instances: at most one is in effect, and none after a retraction whose author had none left. That also covers seed 13902, in which a copy returns after a concurrent revert of its insert.

## Options that were rejected

Exempting inserts under `KEEP` from the rule on stale views would need no resolving commit. But a stale view is the only sign that a restored insert meets a later insert of its key, which would then become one row.

## Cost

An amended insert into a table with a content key costs one lookup of its copies, and one for each of them.

## Tests

`identical_rows.rs`, the script `delete_takes_equal_late_insert_of_identical_row`, `delete_of_an_identical_row_conflicts_with_an_unseen_write_to_its_source`, and the three seeds of the command model.
