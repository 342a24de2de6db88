# A pool's reset kept the branch of the previous user

## Who found it

The independent check of the clients, by a model.

## How it showed

In a pool with `-c branch=main`, one user called `anabranch_switch`. After `RESET ALL`, the next user of that connection wrote to the other branch without an error.

## Cause

A reset restored only `commit_mode` and `commit_message`.

## Fix

It also sets the `branch` and the `schema_version` of the startup message again. If the clone no longer has them, the server closes the connection, as it would refuse a new one.

## Attempts that failed

None.

## Cost

One read of the state for each reset of such a connection.

## Tests

`clone/pool_reset_keeps_other_branch`.
