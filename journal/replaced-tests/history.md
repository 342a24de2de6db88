# The generated histories

| Test | Before | Now | Rule |
|---|---|---|---|
| `random_histories_match_the_oracle` | Exact sets of conflicts, by an oracle that copied the engine's special cases. Choices by the former resolver, or by random rows | The same generator, sizes and 2,000 seeds, but other random numbers. Rows, claims and lost rows are exact, and conflicts must name the oracle's rows. **Weaker:** any further conflict is accepted on a key that was amended, changed or reused, and no choice writes rows | Rules 2 to 6, which [the new oracle](../merge-oracle.md) compares exactly on one schema, together with what a choice keeps and lists |
| Its check of missed deletes | An insert after one of two deletes had to conflict across a rekey | Deleted. A late delete against a newer delete and insert is the scenario `late_delete_conflicts_with_newer_reinsert` | Two deletes of one row merge |
| `histories_that_meet_open_bugs_still_fail`, `reference_to_a_migrated_and_replaced_parent_conflicts` | 16 pinned seeds, and seed 4891 | [Other seeds](../bug-open-generated-histories.md). The former ones draw other histories now | The former resolver is deleted |
