//! Opening a log, and the two ways to create one.
//!
//! An empty directory alone never starts a cluster. With the marker, an initial voter creates the
//! log that every initial voter creates: one membership entry. That log is then checked like any
//! other, so a marker that reappears later is only a disk rolled back to the beginning.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use anabranch_base::Record;
use openraft::EntryPayload;

use super::image::{LogImage, LogRecord, Metadata, Owner, Position};
use super::rollback_detector::{RollbackDetector, WitnessedState};
use super::segments::Segments;
use super::{Log, LogDirectory};
use crate::error::WithPath;
use crate::types::{Entry, LeaderId, LogId, Member, MemberRole, Membership, NodeId};
use crate::{Config, ConsensusError, LogError};

/// The contents of the bootstrap marker.
#[derive(serde::Serialize, serde::Deserialize)]
struct Marker {
    owner: Owner,
    node_id: NodeId,
    voters: BTreeMap<NodeId, Member>,
}

impl Record for Marker {
    const NAME: &'static str = "bootstrap marker";
    const FORMAT_VERSION: u8 = 1;
}

/// Writes the marker that lets an initial voter start without an existing cluster. Call it once for
/// each initial voter, when the cluster is defined. A configured witness is written too, so that
/// the first start need not wait for other nodes.
pub fn prepare_bootstrap(config: &Config) -> Result<(), ConsensusError> {
    config.validate()?;
    let addresses: BTreeSet<_> = config.initial_voters.iter().cloned().collect();
    let members = addresses.into_iter().map(|address| Member { address, role: MemberRole::Voter });
    let voters: BTreeMap<NodeId, Member> = (1..).zip(members).collect();
    let Some((&node_id, _)) = voters.iter().find(|(_, voter)| voter.address == config.address)
    else {
        let message = format!("address {} is not one of initial_voters", config.address);
        return Err(ConsensusError::InvalidArgument(message));
    };
    let marker = Marker { owner: get_owner(config), node_id, voters };
    let path = &config.bootstrap_path;
    if let Some(parent) = path.parent().filter(|parent| !parent.as_os_str().is_empty()) {
        config.file_system.create_directory_all(parent).with_path(parent)?;
    }
    config.file_system.write_file_atomically(path, &marker.to_record()).with_path(path)?;
    if let Some(mut detector) = RollbackDetector::open(config, node_id)? {
        let promised_position = Some(Position::default());
        let state = WitnessedState { promised_position, committed: None, incarnation: 0 };
        detector.write_durably(state, false)?;
    }
    Ok(())
}

/// Opens the log, or creates it from the marker. Returns `None` if neither exists.
pub(crate) fn open_log(
    config: &Config,
    directory: &Arc<LogDirectory>,
) -> Result<Option<Log>, LogError> {
    let marker_path = &config.bootstrap_path;
    let has_marker = config.file_system.exists(marker_path).with_path(marker_path)?;
    let (segments, image) = match Segments::open(directory.clone())? {
        Some(opened) => opened,
        None if has_marker => create_initial_segment(config, directory)?,
        None => return Ok(None),
    };
    check_owner(config, &directory.path, &image.metadata.owner)?;
    if has_marker && let Err(error) = config.file_system.remove_file(marker_path) {
        tracing::warn!(%error, path = %marker_path.display(), "cannot remove the bootstrap marker");
    }
    Log::start(config, segments, image, false).map(Some)
}

/// Replaces the log with an empty one for `node_id`, which must never have been used.
pub(crate) fn create_empty_log(
    config: &Config,
    directory: &Arc<LogDirectory>,
    node_id: NodeId,
) -> Result<Log, LogError> {
    directory.remove_all_segments()?;
    let (segments, image) = create_segment(config, directory, node_id, &[])?;
    Log::start(config, segments, image, true)
}

fn create_initial_segment(
    config: &Config,
    directory: &Arc<LogDirectory>,
) -> Result<(Segments, LogImage), LogError> {
    let path = &config.bootstrap_path;
    let marker = Marker::from_record(&config.file_system.read_file(path).with_path(path)?)
        .map_err(|error| LogError::damaged(path, error))?;
    check_owner(config, path, &marker.owner)?;
    let entry = Entry {
        log_id: LogId::new(LeaderId { term: 0, node_id: 0 }, 0),
        payload: EntryPayload::Membership(Membership::from(marker.voters)),
    };
    create_segment(config, directory, marker.node_id, &[LogRecord::Entry(entry)])
}

fn create_segment(
    config: &Config,
    directory: &Arc<LogDirectory>,
    node_id: NodeId,
    records: &[LogRecord],
) -> Result<(Segments, LogImage), LogError> {
    let metadata = Metadata { owner: get_owner(config), node_id, ..Metadata::default() };
    let mut image = LogImage { metadata, ..LogImage::default() };
    records.iter().for_each(|record| image.apply_record(record));
    let mut segments = Segments::new(directory.clone());
    segments.append(records, &image.metadata)?;
    Ok((segments, image))
}

fn get_owner(config: &Config) -> Owner {
    Owner { cluster_id: config.cluster_id.clone(), address: config.address.clone() }
}

fn check_owner(config: &Config, path: &Path, actual: &Owner) -> Result<(), LogError> {
    let expected = get_owner(config);
    if *actual == expected {
        return Ok(());
    }
    let [expected, actual] = [&expected, actual]
        .map(|owner| format!("node {} of cluster {}", owner.address, owner.cluster_id));
    Err(LogError::WrongOwner { path: path.to_owned(), expected, actual })
}
