# The upgrade from 0.1.0 waits for a voter that is down

## Who found it

A tester of the operator's tools, a model.

## How it showed

`remote/release_upgrade_needs_all_voters`. Two upgraded voters of three do not serve while the third is down.

## Cause

Release 0.1.0 kept its witness in the node's directory. Later releases ignore that file, so the first start counts as a
reboot.

## Fix

None. The upgrade needs the same voters as a reboot.

## Attempts that failed

Trusting the old file once was rejected without being built. A node's directory that was restored from a copy has a
witness that matches its log, and looks exactly like one that was only stopped. With a lagging voter, it would form a
majority that lacks an acknowledged push.

## Cost

None.

## Tests

Only the script, which fails.
