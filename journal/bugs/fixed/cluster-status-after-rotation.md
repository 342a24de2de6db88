# `cluster status` failed once the first admin token was revoked

## Who found it

The tester of the operator's tools, a model.

## How it showed

`cluster_status_fails_after_token_rotation`. The hint named `ANABRANCH_TOKEN`, which the command ignored.

## Cause

It read only the file `admin.token`.

## Fix

If that token is refused, it uses the token that other commands would use.

## Attempts that failed

None.

## Cost

None.

## Tests

The script.
