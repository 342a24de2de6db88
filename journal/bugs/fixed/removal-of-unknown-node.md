# `remove-node` reported the removal of an address that was no member

## Who found it

The tester of the operator's tools, a model.

## How it showed

`remove_node_reports_unknown_address_as_removed`, with `localhost` in place of `127.0.0.1`.

## Cause

The request succeeds for any address, so that it can be repeated, and the command printed the same line.

## Fix

The command says that the address is not a member, and lists the members. It still succeeds, because scripts repeat it
after `unavailable`.

## Attempts that failed

None.

## Cost

One status request.

## Tests

The script.
