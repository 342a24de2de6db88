# Separating rows with one content key

## The problem

Under `ON DUPLICATE KEEP`, two clones that insert the same event both take ordinal 0, and the merge saw one row. So did
an insert at a new version and a late insert that the rekey sends to the same key. If either side had also edited or
deleted its row, they conflicted, and `MERGE SUM` cells were added up.

## Options

| Option | Outcome |
|---|---|
| Put the clone's ID in the key | Not built. Keys would no longer be derived from content |
| Let the merge assign ordinals, say by commit ID | Not built. The rows must be a function of the set of commits, so a later commit would renumber acknowledged rows |
| Merge as one row, and add a copy in a new commit | Not built. It fails as soon as both sides edited or deleted their rows, and it keeps the doubled sums |
| Retract one side's writes, and insert its resulting row in a new commit | Chosen. The merge function and its oracle did not change |

The remote adds the commit in the entry of the push. If only clones did, `n` clones with the same event would need up to `n`
rounds, since all of them choose the same next ordinal. It costs the remote a second merge, so above 1,024 keys, and for a
push that is prepared outside the pipeline, it refuses and the clone separates the rows during its pull. Detection costs no
lookup: it inspects the writes that the row's evaluation has already read.

## Cases that the first design missed

- Two clones can merge the same two branches, and each adds a copy, possibly at different ordinals. A copy therefore carries
  a digest of its first insert, and the write index finds concurrent copies by it.
- A late row cannot be retracted at the newer version. If the row that it meets is acknowledged and edited, moving that one
  would change its key, so the late row is copied instead.
- A cell inherited the writes of all identical rows before the rekey. A late insert of a further identical row then conflicted
  with an edit of the first one. Identical rows now pass on no writes.
- `revert` of a moved insert did nothing, because that write was already retracted. It now retracts the copy.
  If the revert is concurrent with the move, the merge retracts the copy.
- `reset` to a revision between the inserts and their separating commit fused the rows. It now separates them again.
- The removal of a second copy looked like a revert, so a later merge removed the last copy too. The write index now lists a
  commit that confirms a copy with those that make one, and only any other retraction counts as a revert.
- `migrate abort` replayed a separating commit at the older version, where it conflicted, and then kept only its retraction.
  It now leaves such a commit out whole and separates the rows again. The model test found these last three cases.
- `--ours` found no opposing write when the copy violated a UNIQUE constraint, because the separating commit descends from
  both sides. It is now left out when the sides are told apart.
- A claim was refused because of the separating commit that its own push caused. Only earlier amendments now count against it.

Children are not moved with a row: their keys can contain the parent's, which would make the move recursive. Where the two
parents differ, the rows are left to the ordinary merge.

## An edited row that holds the key

Under `FAIL` and `COLLAPSE`, an insert must look at all ordinals of its key, because the duplicate can lie behind a deleted
one. That range search replaced a point lookup. Inserting 20,000 rows into 20,000 took 668 million instructions while both
ran, of which the range search was 186 million, and 541 million once the point lookup was skipped. That is about 12% more
than the point lookup alone (Valgrind, test profile).

An `INSERT` in a migration still treats the holder as a duplicate. Changing that would change the results of published
migrations.
