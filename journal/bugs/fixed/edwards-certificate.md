# psql could not connect to a server with an Ed25519 certificate

## Who found it

The tester of the clients and connectors, a model.

## How it showed

`ed25519_certificate_blocks_psql`.

## Cause

The SCRAM library accepts any signature algorithm for channel binding, and libpq cannot compute one for an algorithm
that names no hash.

## Fix

Channel binding is not offered for Ed25519 and Ed448 signatures.

## Attempts that failed

None.

## Cost

Such a certificate gives no channel binding.

## Tests

`only_an_edwards_signature_rules_out_channel_binding` in the pgwire crate.
