# No fault checker noticed a wrong replay

## Who found it

The code review, by a model.

## How it showed

It could not show. A store that finds its tail wrong warns, downloads the remote's trees and converges, so a bug in the deltas would have healed before the final comparison.

## Cause

Both checkers looked only for the warning about a copied schema version. The warnings of an automatic daemon also vanish with its process.

## Fix

Both checkers fail on that warning in any command's output, and on the file that a store leaves when it rejects a tail. The host checker looks for that file before each fault too, because a restored store loses it.
The injected fault `wrong-delta` drops one update from each process's tails, and CI requires both checkers to report it.

## Attempts that failed

None.

## Cost

Two more steps in CI. The faulty build now compiles the history crate and its dependents again.

## Tests

The steps `wrong-delta` and `wrong-delta-on-host`, and two corruptions in `scripts/host_faults/test_check_record.py`.
