# A repeated sync did not list the rows that `COLLAPSE` dropped

## Who found it

The model tester of the cluster and the upgrade.

## How it showed

A proxy dropped the reply to a late commit whose row `ON DUPLICATE COLLAPSE` discarded. The repeated request succeeded and listed no row. The rows were correct.

## Cause

The node lists the dropped rows by comparing its log before and after the request. For a repeated request both already have the commit.

## Fix

The node finds the entries that accepted the late commits. If they precede the request, it rewinds the branch to both sides of them, propagates the
run to each, and compares those.

## Attempts that failed

None was built. A list in the leader's memory was rejected on paper, because a failover is the usual cause of a lost reply.

## Cost

A repeated late push rewinds the entries since its first attempt, if the migration has dropped any row. The reply to a late push is now built on a
blocking thread. A copy that pushes the same commits lists those rows too.

## Tests

`repeated_push_reports_only_the_duplicates_that_its_first_attempt_collapsed` and `remote/lost_reply_hides_collapsed_late_row`.
