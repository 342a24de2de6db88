//! Finds the few changes that cause something, among many that do not.
//!
//! Changes are applied in ever smaller groups, and a group without the effect is kept. Finding `k`
//! causes among `n` changes takes `O(k log n)` trials.

use crate::Result;

/// The result of applying one group of changes to a state.
pub(crate) enum TrialOutcome<S, E> {
    /// The group does not have the effect, and gives this state.
    Kept(S),
    Effect(E),
    /// A migration fails on the result.
    Rejected,
}

/// The changes that were not kept.
pub(crate) struct Findings<C, E> {
    pub causes: Vec<(C, E)>,
    pub rejected: Vec<C>,
}

/// Applies as many of `changes` as possible to `state`, with `run_trial`.
pub(crate) fn test_groups<S, C: Clone, E>(
    mut state: S,
    mut changes: Vec<C>,
    run_trial: impl Fn(&S, &[C]) -> Result<TrialOutcome<S, E>>,
) -> Result<Findings<C, E>> {
    let mut causes = Vec::new();
    while !changes.is_empty() {
        let (mut groups, mut rejected) = (vec![&changes[..]], Vec::new());
        while let Some(group) = groups.pop() {
            match (run_trial(&state, group)?, group) {
                (TrialOutcome::Kept(next), _) => state = next,
                (TrialOutcome::Effect(effect), [change]) => causes.push((change.clone(), effect)),
                (TrialOutcome::Rejected, [change]) => rejected.push(change.clone()),
                _ => {
                    let (first, second) = group.split_at(group.len() / 2);
                    groups.extend([second, first]);
                }
            }
        }
        // A change can depend on a later one, as a child does on its parent.
        if rejected.len() == changes.len() {
            break;
        }
        changes = rejected;
    }
    Ok(Findings { causes, rejected: changes })
}
