# A switch took the same commit for another one

## Who found it

The independent check of the client host, by a model.

## How it showed

Beside a fetch daemon, `switch` with uncommitted changes refused a branch at the same commit, and advised `reset --hard`.

## Cause

It compared the hashes of the branch objects. Private entries, a tail and its compaction give one commit three of them.

## Fix

It compares the last log entries and the schema versions. The changes already kept the pins of the branch that they were made on.

## Cost

None.

## Tests

`storage/switch_refuses_branch_at_same_commit`.
