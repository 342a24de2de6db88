# Two rolled-back disks of five could lose a write

## Who found it

A model that reviewed the manual. The README promised to survive the loss of a minority of disks, and the page on replication admitted this loss.

## How it showed

A, B and C acknowledge a write. A and B return from older disks while C is down. A heard three answers, from B, D and E, and so did B. The four then
elected a leader without the write.

## Cause

A node without a witness needs answers that intersect every majority. It counted the answer of a node that was just as unverified.

## Options

| Option | Outcome |
|---|---|
| Weaken the README | Rejected. The write still exists on C, so the loss is avoidable |
| Forward each node's floor in its answer | Rejected on paper. It helps only if the reboots are consecutive, and two floors would keep each other from being lowered |
| **While a voter is silent, count only answers from logs that are verified and have reached their floor** | Built |

If every voter answers, nothing changes: a write is on a majority, of which a minority of faults leaves one copy.

## Cost

A reboot cannot be [told from a rollback](../open/undetectable-losses.md). If two of five voters reboot while a third is down, they wait for it or for
`cluster recover`, as one of three always did. So the first start, and a start after a power loss on all machines, need five voters and not four. Three of
five voters are out of service in each of those cases.

## Tests

`two_rolled_back_voters_of_five_wait_for_the_voter_that_is_down` and `log_that_may_be_rolled_back_does_not_stand_in_for_a_silent_voter`.
`four_of_five_voters_restart_without_the_fifth` required the very decision that loses the write. It now gives the nodes witnesses, so that only the
rolled-back one is unverified.
