# A commit applied twice after `reset`

## Who found it

The project's own journal listed the push by a copy as open. The clone, operator and leads reports, by models, found the other paths.

## How it showed

A `MERGE SUM` counter ended at 2 after `reset HEAD~1`, a commit and a sync, because the remote already had the removed commit:

- `clone/remount_loses_in_doubt_mark` and `damaged_marker_repeats_commit`: the mark of the push was lost.
- `clone/restored_released_clone_repeats_commit` and `restore_in_place_repeats_commit`: the clone was restored to a time before the push.
- `clone/reset_repeats_commit_pushed_by_copy`: a copy of the clone pushed it.

## Cause

The mark that a commit is in doubt was an unsynced annotation, whose loss was inferred from the boot ID and the files' identity. A remount, a damaged byte and `rsync --inplace` change neither. A copied clone of 0.1.0 was not taken as a copy.

No mark can show what a copy has pushed or will push, and the new commit had no relation to the removed one.

## Fix

The mark is a synced state again, and a copied clone of 0.1.0 has its commits in doubt.

A commit that takes over the writes of others names them, with a digest of those writes. Uncommitted changes carry the list until they are committed. The write index has a record for each original, so every merge finds a commit that is concurrent with its original, its replacement or another replacement, and refuses it. The clone then puts a graft in its place, so later commits keep their IDs:

| The two commits have | Result |
|---|---|
| Equal writes, as after a new message | Nothing is reported. The graft descends from the other commit, [unless that has further ancestors](copied-clone-overwrites-unseen-writes.md) |
| Different writes, as after a squash | The command fails once, and a branch keeps the refused commit |

## Attempts that failed

The first rule refused every log with both commits. `migrate abort` builds such a log on purpose: its kept branch has the originals, their copies and a retraction. That retraction now names the originals, and a retracted one repeats nothing. Commits that only amend were at first counted too, although an abort does not retract them and equal amendments count once.

Rejected on paper:

- Asking the remote before a `reset` or the next push. `reset` must work offline, and the copy can push later.
- Retracting the original when both meet. That would undo an acknowledged write without a report.
- Never rewriting a commit. That would end squashing.

## Cost

One more `fdatasync` for each push: 3 instead of 2 for a small sync. One more index lookup for each merged commit, and 48 bytes for each replaced one. Commits have a new tag, and the working set has format 2. A squashed commit that meets its originals needs a manual comparison, even if it only adds them up. Latency was not measured.

## Tests

`sync/repeated_commits.rs`, `crashes/push_marks.rs`, and the test of a copy's push in `undo.rs`, which now also runs without `fetch`.
