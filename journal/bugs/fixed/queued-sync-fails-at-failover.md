# A sync that had waited in the leader's queue failed at a failover

## Who found it

The run of [ten times the fleet on separate machines](../../checks/ten-times-the-fleet-on-separate-machines.md).

## How it showed

The leader was killed during a wave of late pushes, and its successor was elected within 0.1 s. Still, 36 syncs failed as `unavailable` at that moment, after 11 to 42 s, with "the connection was closed" or "the peer did not respond".

## Cause

The retry timeout of 10 s ran from a call's first failure. These calls had been answered `Busy` once, were then admitted, and waited in the queue of late pushes while the leader sent keepalives. That wait used up the timeout, so the broken connection got no retry.

## Fix

The timeout starts again after an attempt that lasted more than twice its silence timeout, which only a responsive node can cause. It does so once.

## Attempts that failed

None. I rejected subtracting every such wait, because a request that makes each node fail after long work would then be repeated about 25 times.

## Cost

A call to a remote that stays unavailable can take twice the retry timeout, beside its waits.

## Tests

`wait_in_the_queue_of_a_node_restarts_the_retry_timeout_once`.
