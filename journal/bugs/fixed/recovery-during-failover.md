# `cluster recover` during a failover discarded acknowledged pushes

## Who found it

The tester of the operator's tools, a model.

## How it showed

The leader of five voters was paused, and the command started before the election had ended. It succeeded, lost 41 to 89 acknowledged pushes, and left three healthy voters diverged.

## Cause

The probe round waits 2.1 s for a silent node, and the command decided on the answers from its start. The other nodes elected a leader and acknowledged pushes meanwhile.

## Fix

The command is refused if the answering voters that run with a current log are a majority of each voter set. Nodes that answer and are too few can acknowledge nothing without a node that did not answer.

## Attempts that failed

None was built. A second round of probes would only shorten the window.

## Cost

If a majority answers and still elects nobody, the operator must first stop the faulty nodes. A silent voter that returns within the round can still complete a quorum, whose pushes the recovery abandons with an alarm.

## Tests

`remote/recover_during_failover_discards_acknowledged_pushes`.
