# `resolve` decided conflicts that another conflict had hidden

## Who found it

The [token model](../../decisions/model-test.md#the-token-model), in about a dozen of its first 400 histories.

## How it showed

`resolve --ours` or `--theirs` without a table completed a merge, and undid writes that no conflict had named:

- One side deleted a user and inserted another, and the other side gave the first the login of the second. The conflict named
  the deleted user, and the inserted one disappeared (`resolve_decides_unlisted_unique_conflict`).
- One side deleted an issue and later its project. The conflict named the issue, and the project returned with all its issues
  (`resolve_undoes_unlisted_parent_delete`).
- A conflict about a child restored the key update of its parent, which had lost to an increment. The acknowledged increment
  disappeared, also under `--on-conflict ours` (`restored_key_update_drops_unlisted_increment`).

## Cause

`Resolution::list_origins` called a conflict a dependency if the resolution had undone a write to its cells, unless the winner would
discard values for a state that it had not chosen. That also covered conflicts which the two sides had anyway.

## Fix

A UNIQUE conflict, a parent that another commit removed, and an update beneath an undone delete count as conflicts of the sides. `resolve`
lists them, and a policy decides them as before. If a restored delete or key update would discard the writes to a row that no conflict
has named, that is a side effect, at which `--on-conflict ours` stops too.

## Attempts that failed

The first version exempted the removal of a parent if the resolution had undone any write of that commit, which let unrelated deletes
through. It also still decided the parent's other conflicts, so a restored child had its `SET NULL` reference cleared before the user
restored the parent. The model found both. Conflicts about one parent are now listed together.

## Cost

Those merges need one more `resolve`. No format changed.

## Tests

The three scripts, and the last four tests of `crates/client/tests/client/resolution_scope.rs`.
