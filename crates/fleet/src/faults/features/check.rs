//! Checks the history of the feature workload against the rules in `docs/merging.md`.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::history::{
    History, IMPORT_ROW_COUNT, LoggedCommit, Read, ResolvedLabel, Write, WriteKind,
};
use crate::check::verdict::{Promise, Verdict};

pub fn check_history(history: &History, verdict: &mut Verdict) {
    for write in &history.writes {
        let count = history.log.iter().filter(|commit| commit.message == write.name).count();
        let describe = || format!("{} ({:?}) is in the log {count} times", write.name, write.kind);
        verdict.add_check(Promise::AppliedOnce, count <= 1, describe);
        if write.is_discarded {
            verdict.add_check(Promise::ExclusiveClaims, count == 0, describe);
        } else if write.acknowledgement_time.is_some() {
            verdict.add_check(Promise::Durability, count > 0, describe);
        }
    }
    let log = history.log.iter().map(|commit| (commit.message.as_str(), commit)).collect();
    let mut roots = HashMap::new();
    for read in &history.reads {
        check_visibility(history, read, verdict);
        check_cells(history, &log, read, verdict);
        // Resolutions have no name, and the label is the only cell that they leave undetermined.
        let key = (read.schema_version, &read.snapshot.names, &read.snapshot.label);
        let first: &Read = roots.entry(key).or_insert(read);
        verdict.add_check(Promise::EqualRoots, first.root_hash == read.root_hash, || {
            format!(
                "{} and {} differ only in their roots",
                describe_read(first),
                describe_read(read)
            )
        });
    }
}

fn describe_read(read: &Read) -> String {
    format!("read on {} (version {}, end {})", read.clone, read.schema_version, read.end)
}

/// Checks that `read` holds every write that it must, and none that it must not.
fn check_visibility(history: &History, read: &Read, verdict: &mut Verdict) {
    let mut check = |promise, is_expected: bool, is_selected: &dyn Fn(&Write) -> bool| {
        let violation = (history.writes.iter().filter(|write| is_selected(write)))
            .find(|write| read.snapshot.names.contains(&write.name) != is_expected);
        let verb = if is_expected { "lacks" } else { "has" };
        let describe = |write: &Write| format!("{} {verb} {}", describe_read(read), write.name);
        verdict.add_result(promise, violation.map(describe));
    };
    check(Promise::FreshPulls, true, &|write| {
        write.acknowledgement_time.is_some_and(|time| time < read.pull_time)
    });
    check(Promise::CompleteReads, true, &|write| read.required_names.contains(&write.name));
    check(Promise::ExclusiveClaims, false, &|write| write.is_discarded);
    check(Promise::IsolatedBranches, false, &|write| {
        read.end < write.merge_time && !read.required_names.contains(&write.name)
    });
}

/// Checks the cells of `read` against the writes that it lists.
fn check_cells(
    history: &History,
    log: &HashMap<&str, &LoggedCommit>,
    read: &Read,
    verdict: &mut Verdict,
) {
    let snapshot = &read.snapshot;
    let writes: Vec<&Write> =
        history.writes.iter().filter(|write| snapshot.names.contains(&write.name)).collect();
    let iter_writes = |kind| writes.iter().filter(move |write| write.kind == kind);
    macro_rules! check_equal {
        ($promise:ident, $actual:expr, $expected:expr) => {
            let (actual, expected) = (&$actual, &$expected);
            verdict.add_check(Promise::$promise, actual == expected, || {
                let (read, field) = (describe_read(read), stringify!($actual));
                format!("{read}: {field} is {actual:?}, expected {expected:?}")
            });
        };
    }
    check_equal!(CompleteReads, snapshot.names.len(), writes.len());
    let import_count = iter_writes(WriteKind::Import).count() as u64;
    check_equal!(CompleteReads, snapshot.imported_row_count, import_count * IMPORT_ROW_COUNT);

    let heads = find_heads(&writes);
    let latest = heads.iter().max_by_key(|write| log.get(write.name.as_str()));
    check_equal!(MergeRules, snapshot.total, writes.iter().map(|write| write.value).sum::<u64>());
    check_equal!(MergeRules, snapshot.minimum, heads.iter().map(|write| write.value).min());
    check_equal!(MergeRules, snapshot.maximum, heads.iter().map(|write| write.value).max());
    check_equal!(MergeRules, snapshot.latest, latest.map(|write| write.value));

    check_equal!(Resolutions, snapshot.counter, iter_writes(WriteKind::Increment).count() as u64);
    let mut labels = iter_writes(WriteKind::Label).map(|write| &write.name);
    let written_label = labels.clone().find(|&name| Some(name) == snapshot.label.as_ref());
    let resolved_label =
        read.resolved_label.as_ref().map(|ResolvedLabel { name, theirs_version }| {
            // `--theirs` only retracts our write, so their later writes at a newer version stand.
            let successors = iter_writes(WriteKind::Label).filter(|write| {
                let versions = theirs_version.zip(log.get(write.name.as_str()));
                write.ancestors.contains(name)
                    && versions.is_some_and(|(version, commit)| commit.schema_version > version)
            });
            let mut names = successors.map(|write| &write.name);
            names.clone().find(|&name| Some(name) == written_label).or(names.next()).unwrap_or(name)
        });
    let expected_label = resolved_label.or(written_label).or(labels.next());
    check_equal!(Resolutions, snapshot.label.as_ref(), expected_label);

    let get_ticket = |write: &&Write| match write.kind {
        WriteKind::Claim { ticket } => Some((write.name.clone(), ticket)),
        _ => None,
    };
    let tickets: BTreeMap<String, u64> = writes.iter().filter_map(get_ticket).collect();
    check_equal!(ExclusiveClaims, snapshot.tickets, tickets);
    check_equal!(ExclusiveClaims, tickets.len(), tickets.values().collect::<BTreeSet<_>>().len());
}

/// Returns the writes that no other of `writes` supersedes.
fn find_heads<'a>(writes: &[&'a Write]) -> Vec<&'a Write> {
    // A write has more ancestors than each of its ancestors, so it precedes them in this order.
    let mut sorted_writes = writes.to_vec();
    sorted_writes.sort_by_key(|write| std::cmp::Reverse(write.ancestors.len()));
    let mut heads: Vec<&Write> = Vec::new();
    for write in sorted_writes {
        if !heads.iter().any(|head| head.ancestors.contains(&write.name)) {
            heads.push(write);
        }
    }
    heads
}

#[cfg(test)]
mod tests {
    use super::super::history::Snapshot;
    use super::*;

    /// Returns two equal reads of `import` and three concurrent descendants of it. The claim `lost`
    /// was discarded, and `branch` is merged after the reads.
    fn create_history() -> History {
        let definitions = [
            ("import", WriteKind::Import, 1),
            ("increment", WriteKind::Increment, 20),
            ("label", WriteKind::Label, 40),
            ("claim", WriteKind::Claim { ticket: 7 }, 30),
            ("lost", WriteKind::Claim { ticket: 7 }, 25),
            ("branch", WriteKind::Plain, 26),
        ];
        let mut history = History::default();
        for (index, (name, kind, value)) in definitions.into_iter().enumerate() {
            history.writes.push(Write {
                name: name.to_owned(),
                kind,
                value,
                ancestors: (index > 0).then(|| "import".to_owned()).into_iter().collect(),
                merge_time: if name == "branch" { 50 } else { 0 },
                acknowledgement_time: (index < 4).then_some(10),
                is_discarded: name == "lost",
            });
            let (time, id, message) = (index.to_string(), String::new(), name.to_owned());
            history.log.extend((name != "lost").then_some(LoggedCommit {
                time,
                id,
                message,
                schema_version: 2,
            }));
        }
        let snapshot = Snapshot {
            names: history.writes[..4].iter().map(|write| write.name.clone()).collect(),
            label: Some("label".to_owned()),
            counter: 1,
            tickets: [("claim".to_owned(), 7)].into(),
            imported_row_count: IMPORT_ROW_COUNT,
            total: 91,
            minimum: Some(20),
            maximum: Some(40),
            latest: Some(30),
        };
        history.reads = vec![Read { pull_time: 20, end: 30, snapshot, ..Read::default() }; 2];
        history
    }

    #[track_caller]
    fn assert_violates(expected: &[Promise], corrupt: impl FnOnce(&mut History)) {
        let (mut history, mut verdict) = (create_history(), Verdict::default());
        corrupt(&mut history);
        check_history(&history, &mut verdict);
        assert_eq!(verdict.list_violated_promises(), expected, "\n{verdict}");
    }

    #[test]
    fn wrong_cells_are_detected() {
        assert_violates(&[], |_| ());
        type Corruption = fn(&mut Snapshot);
        let corruptions: [(Promise, Corruption); 9] = [
            (Promise::MergeRules, |it| it.total += 1),
            (Promise::MergeRules, |it| it.minimum = Some(1)),
            (Promise::MergeRules, |it| it.maximum = Some(30)),
            (Promise::MergeRules, |it| it.latest = Some(40)),
            (Promise::Resolutions, |it| it.counter = 0),
            (Promise::Resolutions, |it| it.label = None),
            (Promise::ExclusiveClaims, |it| it.tickets.clear()),
            (Promise::CompleteReads, |it| it.imported_row_count -= 1),
            (Promise::CompleteReads, |it| it.names.extend(["unknown".to_owned()])),
        ];
        for (promise, corrupt) in corruptions {
            assert_violates(&[promise], |it| corrupt(&mut it.reads[0].snapshot));
        }
        let resolve = |name: &'static str, theirs_version| {
            move |it: &mut History| {
                it.reads[0].resolved_label =
                    Some(ResolvedLabel { name: name.to_owned(), theirs_version });
            }
        };
        assert_violates(&[], resolve("import", Some(1)));
        for (name, version) in
            [("other", None), ("other", Some(1)), ("import", None), ("import", Some(2))]
        {
            assert_violates(&[Promise::Resolutions], resolve(name, version));
        }
        assert_violates(&[Promise::EqualRoots], |it| it.reads[1].root_hash.push('x'));
    }

    #[test]
    fn missing_repeated_and_premature_writes_are_detected() {
        assert_violates(&[Promise::Durability], |it| drop(it.log.remove(0)));
        assert_violates(&[Promise::AppliedOnce], |it| it.log.push(it.log[0].clone()));
        assert_violates(&[Promise::FreshPulls], |it| it.writes[5].acknowledgement_time = Some(19));
        assert_violates(&[Promise::CompleteReads], |it| {
            it.reads[0].required_names.insert("branch".to_owned());
        });
        assert_violates(&[Promise::IsolatedBranches], |it| it.writes[1].merge_time = 31);
    }

    #[test]
    fn a_discarded_claim_that_won_and_a_second_winner_are_detected() {
        assert_violates(&[Promise::ExclusiveClaims], |it| it.writes[3].is_discarded = true);
        assert_violates(&[Promise::ExclusiveClaims], |it| {
            it.writes[4].is_discarded = false;
            let snapshot = &mut it.reads[0].snapshot;
            snapshot.names.insert("lost".to_owned());
            snapshot.tickets.insert("lost".to_owned(), 7);
            snapshot.total += 25;
        });
    }
}
