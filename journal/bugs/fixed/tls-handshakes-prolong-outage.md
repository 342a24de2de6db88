# The handshakes of waiting clients kept a cluster down

## Who found it

A model that paused all nodes for 10 s under the load of 3,400 clones.

## How it showed

With TLS and two CPUs for each node, the cluster did not recover while the load lasted. Without TLS it recovered in 0.6 s. The leader spent over 80% of
its CPU time on P-384 arithmetic, and 4,024 of its connections were in CLOSE-WAIT against 363 established ones.

## Cause

A handshake cost 3.1 ms, because the defaults of rcgen and rustls are both P-384. The node answered every hello in the listen queue, oldest first,
although those clients had timed out after 400 ms and queued again 15 ms later.

## Fix

| Change | Effect |
|---|---|
| New keys are P-256, and the key exchange is X25519 | The tester had measured 0.67 ms for P-256 in both. That alone still collapsed in one of two runs |
| A node reads the hello, and tests for the end of the input directly before it computes | A client that has left costs no arithmetic |
| Handshakes take at most half of a runtime's threads | Established connections always have a thread, and the nodes' own channel has its own queue |
| The newest hello goes first | In order of arrival, an overloaded node would answer each client just as it leaves |
| After 1 s, a client's pause grows to an eighth of the further time, with jitter | Fewer than 50 rounds of attempts in 10 s, where there were 600. A failover is not delayed |

The changes were not measured separately.

## Attempts that failed

The first version only moved X25519 to the front of the list. The test that counts handshakes found two for one client: a rustls server ranks P-384 above
the client's order, so it asked for another key share. That added a round trip and saved nothing. P-384 is no longer offered for the key exchange.
Certificates with such keys still work.

Threads of low priority for the handshakes were rejected on paper, because any other busy process on the host would starve them.

## Tests

`clients_that_left_during_an_outage_cost_no_handshake`, `handshakes_leave_half_of_the_threads_free_and_the_newest_goes_first`,
`call_backs_off_after_the_duration_of_a_failover` and `new_keys_are_p256_also_under_the_p384_authority_of_an_earlier_release`. They count work, and take no time measurement.
