//! Compares the lookups of a lazy clone with those of a full one, at every entry of generated logs.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anabranch_history::{
    Branch, EntryReference, LogTimeline, Lookup, RecordVisitor, RemoteTimeline, Timeline,
    TimelineQuery, TimelineRecords, TimelineSource, TracedMerge, WriteIndex,
};
use anabranch_tree::{NodeStore, TreeError, VisitTrees};

use super::{ACTION_COUNT, Simulation};

const SEED_COUNT: usize = 12;

/// The newest state of a remote, which answers with one position at a time.
struct PagedIndex {
    nodes: NodeStore,
    branch: Branch,
    index: WriteIndex,
    record_count: AtomicUsize,
}

impl TimelineSource for PagedIndex {
    fn scan_timeline(
        &self,
        entry: EntryReference,
        queries: &[TimelineQuery],
    ) -> Result<Option<Vec<TimelineRecords>>, TreeError> {
        let Self { nodes, branch, index, record_count } = self;
        if !branch.contains_entry(nodes, &entry).unwrap() {
            return Ok(None);
        }
        let answers = index.answer_queries(nodes, branch, entry.index, queries, 1).unwrap();
        record_count.fetch_add(answers[0].records.len(), Ordering::Relaxed);
        Ok(Some(answers))
    }

    fn trace_merge(
        &self,
        _: TracedMerge,
    ) -> Result<Vec<(TimelineQuery, TimelineRecords)>, TreeError> {
        Ok(Vec::new())
    }
}

fn list_subjects(nodes: &NodeStore, branch: &Branch) -> BTreeSet<Vec<u8>> {
    let mut subjects = BTreeSet::new();
    WriteIndex::rebuild(nodes, branch).unwrap().visit_trees(&mut |tree| {
        let keys = tree.get_canonical_layer().scan(nodes).into_entries().map(|it| it.unwrap().0);
        subjects.extend(keys.map(|key| key[..key.len() - size_of::<u64>()].to_vec()));
    });
    subjects
}

fn collect_values(
    scan: impl FnOnce(RecordVisitor) -> anabranch_history::Result<()>,
) -> Vec<Vec<u8>> {
    let mut values = Vec::new();
    scan(&mut |value| {
        values.push(value.to_vec());
        Ok(())
    })
    .unwrap();
    values
}

#[test]
fn remote_timeline_has_the_records_of_the_log_at_every_entry() {
    let mut remote_record_count = 0;
    for seed in 0..SEED_COUNT {
        let mut simulation = Simulation { token_id: Some(1), ..Simulation::new(seed) };
        (0..ACTION_COUNT).for_each(|_| simulation.run_action());
        let (remote, nodes) = (&simulation.remotes[0], simulation.checker.history.get_nodes());
        // The older entries are in several trees, and the newer ones are in memory.
        let mut index = WriteIndex::default();
        for (number, entry) in remote.entries.iter().enumerate() {
            index.add_entry(entry);
            if number < remote.entries.len() * 2 / 3 {
                let eager_nodes = simulation.checker.remote_history.get_nodes();
                index = index.flush_with_partition_size(eager_nodes, 8).unwrap().into();
            }
        }
        let branch = remote.get_state().branch.clone();
        let source =
            Arc::new(PagedIndex { nodes: nodes.clone(), branch, index, record_count: 0.into() });
        let timeline = RemoteTimeline::new(source.clone());
        // The logs of another remote have entries that the source lacks.
        let states = simulation.remotes.iter().flat_map(|remote| &remote.states);
        let heads = simulation.replicas.iter().map(|replica| &replica.head);
        let heads = heads.filter(|head| head.find_first_held_index(nodes).unwrap() == 1);
        let subjects = list_subjects(&nodes.with_eager_edits(), &source.branch);
        for branch in states.map(|state| &state.branch).chain(heads) {
            let (local, end) = (LogTimeline::default(), branch.get_end_position());
            for (subject, position) in itertools::iproduct!(&subjects, [end, end / 2, 0, end / 3]) {
                let lookup = Lookup::new(subject, position);
                assert_eq!(
                    collect_values(|visit| timeline
                        .begin_merge()
                        .scan(&local, nodes, branch, &lookup, visit)),
                    collect_values(|visit| local.scan(nodes, branch, &lookup, visit)),
                    "seed {seed}, subject {subject:?} from position {position} of {end}"
                );
            }
        }
        remote_record_count += source.record_count.load(Ordering::Relaxed);
    }
    assert!(remote_record_count > 1000, "the remote sent only {remote_record_count} records");
}
