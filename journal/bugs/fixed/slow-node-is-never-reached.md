# A node that always answers after 400 ms is never reached

## Who found it

CI. Four tests of `backlogs.rs` failed on a host that needed 30 minutes for the client's tests.

## How it showed

A sync with a request of several megabytes retried for 60 s and failed with "the peer did not respond for 400ms", although its only node was
running. `fleet faults` had failed with the same message on a host that withheld 64% of the processor time.

## Cause

Every attempt had the same silence timeout. If the network or the host delayed each answer by more than that, every attempt was abandoned
and its request sent again, which added to the load. Why the node in CI was silent for that long was not observed; see
[the load of those tests](../../checks/intermittent-failures.md#the-disk-load-of-the-clients-tests).

## Fix

The timeout of an attempt is a quarter of the time since the call's first failure, and at least 400 ms. It does not extend past the retry
timeout by more than before. Each call starts at 400 ms again.

## Attempts that failed

None. Keeping the longer timeout on a connection would save the repeated attempts on a slow network, but would slow the next failover of a
long-lived client.

## Cost

The timeout is unchanged for the first 1.6 s, which covers an ordinary failover. After a longer outage, a client can notice the recovery up to a
quarter of the outage later.

## Tests

`node_whose_every_answer_takes_longer_than_the_silence_timeout_is_usable` failed without the fix, with the message of CI.
