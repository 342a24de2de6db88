# A lazy clone named only 16 of its roots

## Who found it

The tester of the core, a model.

## How it showed

With a token of one database and an empty cache, 20 bulk commits of different pulls could not be pushed, and reading a branch beyond the 16th failed with `root_expired`.

## Cause

A request names at most 16 roots, and the clone kept only that many.

## Fix

The clone keeps all roots that its branches pin. After `root_expired`, it repeats the request with each further batch of 16, before it asks for any rebuild.
The limit of a request stays, so older nodes answer too.

## Attempts that failed

None.

## Cost

Loading a workspace reads the pins of all branches. A fetch that the 16 most recent roots do not cover takes one more request for each further batch. It was not timed.

## Tests

clone/lazy_clone_names_too_few_roots_for_bulk_commits.sh and
clone/lazy_clone_names_too_few_roots_for_branches.sh.
