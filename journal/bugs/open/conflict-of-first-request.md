# A conflict that a much later commit has removed is reported

## Who found it

The report on admitted issues (K27), by a model.

## How it showed

`long_backlog_reports_removed_conflict`: a sync reports a UNIQUE conflict that the clone's last commit has removed, 72 MB of commits later.
Nothing is lost, and the user can resolve it.

## Cause

The remote merges each request by itself, and a request grows to at most 64 MiB.

## Fix

None.

## Attempts that failed

The clone resolved such a refusal by itself, with a commit that wrote the rows as the whole series leaves them. A model tester showed that
this lost data, so it was undone. The commit wrote whole rows at the time of the sync, which beat other clones' `MERGE LATEST` edits. It
also sent a final reference before its parent, and `theirs` then dropped that parent and its children.

Two designs were rejected on paper. Retracting the write and restoring it later would acknowledge a commit whose write does not count.
Storing the commits of a long backlog as trees would not help against many small commits.

## Cost

None.

## Tests

The script is an expected failure. The scripts `merge/interim_resolution_*` show the faults of the attempt.
