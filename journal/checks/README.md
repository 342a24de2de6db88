# Checks and measurements

- [An independent check of remote scripts, the feed and lazy clones](check-of-agent-interface.md)
- [An independent check of the default sync](check-of-default-sync.md)
- [Component benchmarks on a loaded machine](component-benchmarks.md)
- [Contradictions in the manual](contradictions.md)
- [Verdicts on the exceptions to the promises](exceptions.md)
- [Testing clones under faults](fault-testing-of-clones.md)
- [What the fault tests found](fault-testing.md)
- [Running the fleet at full size](full-size-runs.md)
- [Two intermittent failures of CI](intermittent-failures.md)
- [Long runs of the merge's models and oracle](long-runs-of-the-merge.md)
- [Measurements of release 0.3.0 on one machine](measurements-0.3.0.md)
- [Measurements of releases 0.1.0 and 0.2.0, and of commits before 0.3.0](measurements-before-0.3.0.md)
- [A trial from the manual alone](new-user-trial.md)
- [The rollout on one machine after the speed changes](one-machine-after-the-speed-changes.md)
- [How often `--on-conflict` stops](policy-stop-rates.md)
- [An independent check of release 0.3.0](release-0.3.0.md)
- [Replaced tests](replaced-tests.md)
- [Restoring the weakened checks](restoring-weakened-checks.md)
- [A second reading of the histories that a correction of the oracle had closed](review-of-oracle-corrections.md)
- [Review of the tests that the merge rules replaced](review-of-replaced-tests.md)
- [A rollout at 833 commits a second](rollout-at-833-commits-a-second.md)
- [A roofline for each target](rooflines.md)
- [The sandbox fleet on separate machines](sandbox-fleet.md)
- [Where the host fault test became less strict](strictness-of-the-host-fault-test.md)
- [Ten times the fleet on separate machines](ten-times-the-fleet-on-separate-machines.md)
- [Testing the deltas of late rows](testing-the-deltas-of-late-rows.md)
- [Testing the fixes of clients](testing-the-fixes-of-clients.md)
- [Testing the fixes of claims, commit modes, imports and backups](testing-the-fixes-of-commit-modes.md)
- [Testing the fixes of copies and lazy clones](testing-the-fixes-of-copies-and-lazy-clones.md)
- [Testing the fixes of cursors, copies and claims](testing-the-fixes-of-cursors-copies-and-claims.md)
- [Testing the fixes of inserts and types](testing-the-fixes-of-inserts-and-types.md)
- [Testing the fixes of keys and cascades](testing-the-fixes-of-keys-and-cascades.md)
- [Testing the fixes of lazy clones and claims](testing-the-fixes-of-lazy-clones-and-claims.md)
- [Testing the fixes of limits](testing-the-fixes-of-limits.md)
- [Testing the fixes of merges](testing-the-fixes-of-merges.md)
- [Testing the fixes of operations](testing-the-fixes-of-operations.md)
- [Testing the fixes of recovery, of the collector's tag and of held pushes](testing-the-fixes-of-recovery.md)
- [Testing the changes of garbage collection](testing-the-fixes-of-space.md)
- [Testing the fixes of stores and background processes](testing-the-fixes-of-stores.md)
- [Testing the fixes that testers made](testing-the-fixes-of-testers.md)
- [Testing batches and the fixes of the leader](testing-the-fixes-of-the-leader.md)
- [Testing the restoration of segments](testing-the-restoration-of-segments.md)
- [Testing the changes that speed up late merges](testing-the-speed-of-late-merges.md)
- [Testing the speed of syncs](testing-the-speed-of-syncs.md)
- [Testing the changes that speed up upgrades](testing-the-speed-of-upgrades.md)
- [The upgrade to 0.3.0 from each earlier release](upgrade-from-earlier-releases.md)
- [Where the time of a sync goes](where-the-time-goes.md)
