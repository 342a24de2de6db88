# A branch that kept receiving pushes could not be deleted

## Who found it

The tester of the remote's fixes, a model.

## How it showed

`busy_branch_cannot_be_deleted`. The fences of changes caused this.

## Cause

The fence of a deletion names the branch's last entry, which changed during each renewal.

## Fix

After three renewals the client omits the entry. The fence still refuses the attempt after any later change of the
branch other than a push.

## Attempts that failed

None.

## Cost

If that last attempt is delayed beyond its command's failure, it can still delete the branch with later pushes.

## Tests

`deletion_removes_neither_a_later_branch_nor_a_later_push` in `crates/server/tests/remote/delayed_changes.rs` checks the
remote's side. Only the script checks the client's.
