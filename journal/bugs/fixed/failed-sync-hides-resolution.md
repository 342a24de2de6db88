# A sync that failed did not report the conflicts that it had resolved

## Who found it
A fault schedule of `fleet`. The journal report, by a model, found that the checker had been relaxed in response (K17, W2).

## How it showed
`sync --on-conflict ours` resolved a conflict, and its next push was refused because the remote had switched version. The resolution was
delivered later, and no command ever mentioned it (`refused_sync_hides_resolution`).

## Cause
The clone keeps a resolution when a later step fails, but only the result of a successful sync had the count.

## Fix
Any error of a sync or a pull that follows a resolution is wrapped in `Error::AfterResolution`. It keeps the class and the hint, and its
message ends with the count. The checker of `fleet` has lost its excuse for a sync that a switch refused. It reads the count from the
error, and also checks that count for false conflicts.

## Attempts that failed
Commit 7d3ea65 changed the checker instead of the product.

## Cost
A program that matches on the variant of such an error must use `Error::get_code`, or unwrap the cause. No format changed.

## Tests
`error_reports_the_conflicts_that_the_policy_resolved_before_it` in `crates/client/tests/client/conflicts.rs`, and
`a_sync_that_is_refused_at_a_switch_must_report_its_resolution` in `crates/fleet/src/check/tests.rs`.
