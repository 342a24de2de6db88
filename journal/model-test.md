# The model test

## The problem

The oracle of the history tests implements the same rules as the engine, so it cannot find a wrong rule, and it runs no
client command. The model test drives real clones and checks only what users did and what they then read.
[Merging](../docs/merging.md#how-this-is-tested) lists its properties.

## Each assertion can fail

Each fault was put into a temporary build. Without it, the counted seeds pass.

| Fault | Seeds | Result |
|---|---|---|
| No `migration` conflict for a late commit, as in 0.1.0 | `0..48` | 11 lost writes |
| `reset` and `migrate abort` copy pushed and shared commits, as in 0.1.0 | `0..200` | 1 repeated increment, 2 wrong row counts |
| A hint names `migrate` without `--from-branch`, as in 0.1.0 | `0..48` | 10 stranded clones |
| Writes to one row at two versions always conflict | `0..48` | 6 effects of an unrelated migration |
| Only the writes to one `MAX` cell at two versions conflict | `0..200` | Not found |
| Obsolete conflicts of an old version stop the merge | `0..200` | Not found |

The default 48 seeds therefore find only frequent faults.

## Wrong guesses

- *A restored issue has its note.* No foreign key relates the two tables, so they conflict separately.
- *An uncommitted write that changes no row can be forgotten.* A `MAX` write that a pulled value hid was lost when that
  value was reverted.
- *A leased state is the same for equal entries and versions.* One leased before a retirement left a clone unable to
  migrate.

## Open failures

The target of 20,000 clean histories is not met. Of seeds `0..9000` (13,500 histories), 102 failed. After further
fixes, 54 of those still fail; the other seeds were not all run again. A change to the generator renumbers the seeds.

| Failure | Count | Seeds | Known causes |
|---|---|---|---|
| An unrelated migration has an effect | 35 | 148, 482, 682, 1012, 7442, ... | A migration makes uncommitted changes a commit, so a later delete no longer cancels them (682). A reinsert conflicts with a concurrent delete only within one version (7442). A delete conflicts with the revert of an update only across versions (482) |
| A pushed commit applies twice | 1 | 6581 | After `merge origin/main`, `reset --hard` into the middle of a remote entry drops the evidence that its commits were pushed, and a further `reset` copies one. The branch could record such IDs |
| `migrate abort` skips a commit | 2 | 3144, 5539 | It replays a delete before an older resolution's update of that row. The resolution could be a delete |
| A delete is lost | 2 | 4229, 5541 | A forced retirement drops the commit that rekeyed the row. Dependent deletes could move to the retired branch too |
| A child row is lost | 1 | 8904 | The automatic resolution of an obsolete conflict outlives the retracted delete of the parent. It could be recomputed after each retraction |
| A write is lost, or a row is duplicated | 2 | 1584, 7951 | Probably a resolution that writes a move as a delete and an insert, which later deletes cannot trace |
| An error of the model | 1 | 3038 | It does not expect a revert to lose a resolution |

Ten of the 54 seeds pass since then, and are not in the table. Only 6581 was reproduced by a fixed history; the causes
below it are inferred from shortened histories and the code.

The model cannot reach two further faults. If a pull hides *all* uncommitted changes, as with an equal delete, the clone
becomes clean and forgets them. A delete and a reinsert within one transaction are an update, so their decrement of a
`MERGE SUM` column can outlive a retracted increment.
