# A node of another release counted as absent

## Who found it

The model tester of the operator's tools.

## How it showed

An upgraded node recommended `cluster recover` although its peers of the earlier release had a leader. The recovery dropped their acknowledged pushes.

## Cause

A probe that was refused with `unsupported_format` was treated like one without an answer.

## Fix

The node's status names the protocol versions, and `cluster recover` is refused while such a peer answers.

## Attempts that failed

None.

## Cost

The operator must stop or upgrade that peer before a recovery.

## Tests

`recovery_is_refused_while_a_peer_has_another_protocol_version`, `remote/recover_ignores_leader_of_other_release` and `remote/node_hides_protocol_version_of_peers`.
