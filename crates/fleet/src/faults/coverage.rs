//! What a batch of schedules exercised, so that a fault without effect cannot pass unnoticed.

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use anyhow::{Result, ensure};

use super::schedule::Fault;

/// One injection may have no effect, as when its node is already down. This many may not.
const MIN_SIGNIFICANT_COUNT: usize = 8;
/// Messages in a node's log that show which recovery paths ran.
const RECOVERY_MESSAGES: [&str; 14] = [
    "this node is the leader",
    "the node is recovering",
    "changing the membership",
    "installed the leader's checkpoint",
    "cannot write the log",
    "repaired a chunk",
    "local data is damaged",
    "is repaired before the node votes",
    "scrubbed the store",
    "suspended a damaged database",
    "rebuilt a damaged write index",
    "discarded a damaged migration result",
    "built a schema version",
    "collected garbage",
];

#[derive(Default)]
pub struct Coverage {
    /// The name of each injected fault, and whether it took effect.
    faults: Vec<(&'static str, bool)>,
    message_counts: BTreeMap<&'static str, usize>,
    /// How often the feature workload completed each operation.
    operation_counts: BTreeMap<&'static str, usize>,
}

impl Coverage {
    pub fn add_fault(&mut self, fault: Fault, has_effect: bool) {
        self.faults.push((fault.get_name(), has_effect));
    }

    pub fn add_operation(&mut self, name: &'static str) {
        *self.operation_counts.entry(name).or_default() += 1;
    }

    pub fn add_log(&mut self, log: &str) {
        for message in RECOVERY_MESSAGES {
            *self.message_counts.entry(message).or_default() += log.matches(message).count();
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.faults.extend(other.faults);
        for (message, count) in other.message_counts {
            *self.message_counts.entry(message).or_default() += count;
        }
        for (name, count) in other.operation_counts {
            *self.operation_counts.entry(name).or_default() += count;
        }
    }

    /// Returns, for each name, how many faults were injected and how many took effect.
    fn count_faults(&self) -> BTreeMap<&'static str, (usize, usize)> {
        let mut counts = BTreeMap::new();
        for &(name, has_effect) in &self.faults {
            let (injected_count, effective_count) = counts.entry(name).or_insert((0, 0));
            *injected_count += 1;
            *effective_count += usize::from(has_effect);
        }
        counts
    }

    /// Fails if a kind of fault never took effect, which means that its mechanism is broken.
    pub fn check_effects(&self) -> Result<()> {
        for (name, (injected_count, effective_count)) in self.count_faults() {
            ensure!(
                effective_count > 0 || injected_count < MIN_SIGNIFICANT_COUNT,
                "none of {injected_count} injections of the fault `{name}` took effect"
            );
        }
        Ok(())
    }
}

impl Display for Coverage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let faults = self.count_faults().into_iter();
        let faults = faults
            .map(|(name, (injected, effective))| (name, format!("{effective} of {injected}")));
        write_section(formatter, "Faults that took effect", &faults.collect())?;
        write_section(formatter, "Messages in the nodes' logs", &self.message_counts)?;
        write_section(formatter, "Operations of the feature workload", &self.operation_counts)
    }
}

fn write_section(
    formatter: &mut fmt::Formatter<'_>,
    title: &str,
    rows: &BTreeMap<&str, impl Display>,
) -> fmt::Result {
    if !rows.is_empty() {
        writeln!(formatter, "{title}")?;
    }
    rows.iter().try_for_each(|(name, value)| writeln!(formatter, "  {name:<36} {value}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fault_that_never_takes_effect_fails_the_batch() {
        let mut coverage = Coverage::default();
        for _ in 0..MIN_SIGNIFICANT_COUNT {
            coverage.check_effects().unwrap();
            coverage.add_fault(Fault::KillAll, false);
        }
        assert!(coverage.check_effects().is_err());
        coverage.add_fault(Fault::KillAll, true);
        coverage.check_effects().unwrap();
    }
}
