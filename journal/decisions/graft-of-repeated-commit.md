# The graft of a repeated commit stays concurrent with the commit that it repeats

Two copies of a clone can commit the same writes, and a graft replaces the commit that arrives second. Its descendants have seen the common writes, but not the further writes and the ancestors of the first commit. A set of ancestors has whole commits, and cannot express that.

| Option | Outcome |
|---|---|
| The graft descends from the first commit | Kept only if that has no further write or ancestor. Otherwise it [lost writes](../bugs/fixed/copied-clone-overwrites-unseen-writes.md) |
| The clone also leaves out the dependent commits | Rejected on paper. It misses one that arrives later, from another branch or copy |
| The graft repeats the idempotent writes | Rejected on paper. Computed inserts and relative updates do not merge as one, and inserted counters add up |
| The merge adds the first commit to a write's ancestors only for the common rows | Rejected on paper. It has no false conflict, but changes the merged rows and the stamps that the merge compares |
| **The graft is concurrent, and a check refuses the writes that depend on what it omits** | Built |

The check changes no merged row, so stored logs keep their meaning. The graft names the first commit in its message and marks a common write as an update without columns, so the encoding is unchanged and earlier releases read it.

One guess was wrong: that a concurrent update always supersedes the first commit's equal insert. That holds only for a cell without a merge rule that is no source of a content key. The guard has an exception for content, and a lost `MAX`, `MIN` or `LATEST` value is a conflict.
