# One connection's switch redirected another's writes

## Who found it

A model that tried `serve` with several users.

## How it showed

`sql/serve_switch_redirects_other_connection`: after one connection called `anabranch_switch`, the next write of another went to that branch.

## Cause

A connection belonged to a schema version, but followed the current branch of its clone.

## Fix

It belongs to a branch too. After a switch by anything else, including the command line, its reads, writes and version control functions fail until it switches or runs
`SET branch`. A pool can require a branch when it connects.

## Attempts that failed

A branch for each connection was rejected on paper, because a clone has one working set.

## Cost

A program that switches through its `Repository` and keeps an older connection must call `set_branch`. A new connection without that option takes the clone's branch.

## Tests

The script, and `switch_moves_only_its_own_connection`.
