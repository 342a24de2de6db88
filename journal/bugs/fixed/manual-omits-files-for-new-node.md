# The manual omitted files that adding a node needs

## Who found it

The model tester of the operator's tools.

## How it showed

After the node directories had been moved to their hosts, `cluster init` for a fourth node could not read `node1/config.toml`.

## Cause

The command takes the settings and the node credential from `node1/`, but the manual named only `ca.key`.

## Fix

The manual lists the files. The product is unchanged, because a new node cannot do without that credential.

## Attempts that failed

None.

## Cost

None.

## Tests

None.
