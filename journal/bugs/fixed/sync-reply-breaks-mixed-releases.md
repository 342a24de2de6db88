# Clones and nodes of 7ea545e6 could not sync with this release

## Who found it

[The independent test of the fixes of inserts and types](../../checks/testing-the-fixes-of-inserts-and-types.md), by a model.

## How it showed

Each sync between the two releases failed with "response cannot be decoded", in both directions, after its push had taken effect.

## Cause

69df1193 added the leader's address to the sync reply as a positional field, and the protocol version stayed 4. The tests of earlier releases upgraded nodes and clones together.

## Fix

The address is an optional field with a tag, as the protocol prescribes. It is always written, so that the fields of later releases follow it and reach the common check of tags.

## Attempts that failed

None. A higher protocol version would have ended upgrades of one host at a time.

## Cost

One byte in each sync reply without an address.

## Tests

release/sync_reply_is_undecodable_across_releases.sh.
