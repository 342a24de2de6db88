# A conflict that a much later commit had removed was reported

## Who found it

The report on admitted issues (K27), by a model.

## How it showed

`long_backlog_reports_removed_conflict`: a sync reported a UNIQUE conflict that the clone's last commit had removed, 72 MB of commits later.

## Cause

The remote merges each request by itself, and a request grows to at most 64 MiB. The clone's own merge had no conflict, but it showed
the remote's refusal as one.

## Fix

The clone resolves such a refusal by writing its rows as the whole series leaves them (`merging/interim_conflicts.rs`). The parts of that
resolution follow each request, as those of `resolve --sql` do. If the remote refuses those rows again, the conflict is reported.

## Attempts that failed

Two designs were rejected on paper. Retracting the write and restoring it later would acknowledge a commit whose write does not count.
Storing the commits of a long backlog as trees would not help against many small commits.

## Cost

One more commit in the log. Other clones see the final values of those rows before the commits in between. `moved` and `migration`
conflicts are still reported, because no write to the named rows removes them.

## Tests

`conflict_that_a_commit_in_a_later_request_removes_is_not_reported` and the script.
