# Proving writes that cross a change of schema

## Problem

`migrate abort` and the merge of renumbered work both write rows under another chain of migrations, outside the guard of the merge. The tester of the core, a
model, showed that both assumed unchanged keys, references and merge rules, and that their new commits named no originals.

## Rule

A write is replayed only if its row, its parents and its merge rules are proved unchanged. Otherwise the abort skips and lists its commit, and the merge is
refused. Every commit that repeats the writes of others names them.

## Options

These were compared by reasoning, and only the chosen ones were built. None was timed.

| Question | Rejected | Chosen |
|---|---|---|
| Is a parent the same row? | Equal cells: an edit of the parent would refuse the merge, and a replacement by an equal row would pass | Lineage across each migration, and no insert, delete or move of its key in the commits that the source lacks |
| What does a second merge do? | Refuse it: the later commits would have to be written again | Copy the change since the last copied entry |
| When are two copies an exact repetition? | Equal writes and one shared original: two different increments of 5 beside a shared commit would count once | Equal writes and an equal set of originals. A hash of the set has the form of the ID of uncommitted edits, so no format changes |
| What does a kept branch name for the skipped changes to replayed rows? | The skipped commits: the branch also has those, and they would count as repeated | IDs that are derived from them |
| Which changes of a merge rule stop a replay? | Only those of `MERGE SUM`: other rules still decide differently against pulled writes | All, for updates. An insert has the same values under every rule |
