# A write on the remote left the old value in the clone

## Who found it

The independent check of clients, by a model.

## How it showed

A script assigned the value that the remote already had and reported one changed row. The clone then read its older value.

## Cause

The clone pulled only if a script had made a commit, and this one makes none.

## Fix

It also pulls after a script that succeeded with a changed row. A script that matches no row still does not pull, so `pull --wait` misses no commit.

## Cost

Such a script now pulls, like any other write.

## Tests

remote/remote_write_without_commit_leaves_old_value.sh.
