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
| Wrong row count under `KEEP` | 4 | 2714, 4673, 6581, 8509 | |
| Lost write | 6 | 1584, 3038, 4229, 4854, 5541, 8904 | The model does not expect a revert to lose a resolution (3038). 1584 and 4854 follow `ours` on a moved row |
| Repeated increment | 3 | 2035, 7639, 8018 | A delete and a reinsert in one commit become a decrement, which outlives the retracted increment and leaves -1 |
| Lost transaction | 3 | 2909, 3144, 5539 | |
| Duplicate row | 2 | 6263, 7951 | |
| Update of a deleted row | 1 | 7699 | |

The seeds without a cause are not diagnosed, and may be errors of the model. If a pull hides *all* uncommitted changes,
as with an equal delete, the clone becomes clean and forgets them. The model cannot reach that state.
