# `cluster status` failed as a whole for one node's expired certificate

## Who found it

The tester of the operator's tools, a model.

## How it showed

It printed `unauthorized` and no node, just when the operator needed to see which one was affected.

## Cause

Only `unavailable` counted as a state of one node, and the first other error ended the command.

## Fix

If any node answers, each other node is shown as down, with its error as the reason. If none does, the error stands, because the token or the authority is then likely to be wrong.

## Attempts that failed

None.

## Cost

None.

## Tests

`remote/cluster_status_fails_for_one_expired_certificate`.
