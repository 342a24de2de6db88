# A push that was refused for its author created its branch

## Who found it

The independent test of an earlier fix, by a model.

## How it showed

A token with `--author` could not push another author's commits, but left a new branch or a new database on the remote.

## Cause

The client creates those in requests of their own, before it sends the commits.

## Fix

Before it creates either, the client sends an empty commit for each author of its local commits. That request names no clone, so the remote checks its authors and
then refuses it. If the token is the cause, the client sends each author's last commit in the same way, because a token may push commits that the database has already.

## Attempts that failed

None. Deleting the branch after the refusal was rejected on paper, because another clone can have pushed to it by then.

## Cost

The first push of a branch reads its local entries once more, and makes one more small request. This was not timed. The authors of a log that is copied from another remote are not
checked beforehand, and an earlier node does not check them for a new database.

## Tests

clone/refused_author_push_creates_branch.sh.
