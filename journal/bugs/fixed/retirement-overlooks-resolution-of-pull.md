# An unforced retirement overlooked the resolution of a pull

## Who found it

The independent check of clusters, by a model.

## How it showed

`pull --on-conflict ours` discarded a late commit's write. The older version could then be retired without `--force`, and the resolution was
undeliverable.

## Cause

An exchange reported changed work versions only if its request already had some.

## Fix

Every exchange compares its work versions with those that it sent.

## Cost

One more computation of the work versions for each exchange, which reads no log. Only a change costs a request.

## Tests

The script merge/retirement_overlooks_resolution_of_pull.sh.
