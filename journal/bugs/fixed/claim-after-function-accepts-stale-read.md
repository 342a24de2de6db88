# A library claim was acknowledged with an outdated read

## Who found it

The tester of the clients and connectors, a model.

## How it showed

A transaction read the next ticket number, a pull changed it, and the transaction called `anabranch_commit` with nothing to commit. Its claim
was acknowledged. With six threads, 1,720 claims had 1,614 distinct numbers.

## Cause

A claim compares its snapshot with the clone when it takes the lock. The function had taken the lock earlier, under snapshot isolation.

## Fix

The claim fails if rows that the transaction had read changed before it took the lock.

## Attempts that failed

None.

## Cost

None.

## Tests

`claim_with_an_outdated_read_fails_after_a_version_control_function`.
