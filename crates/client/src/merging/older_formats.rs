//! Reads the stopped merges of earlier releases. Their choices are not kept, because those releases
//! resolved by other rules. The merge is repeated, and lists their conflicts again.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_base::{DecodeError, Record, decode};
use anabranch_history::{AmendmentKind, CommitId, Conflict, ConflictKind, RowDelta, RowWrite};
use anabranch_store::ChunkHash;
use anabranch_table::{ColumnId, RowId, SchemaVersion};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::MergeSource;
use super::stages::STAGE_COUNT;
use super::stop::StoppedMerge;
use crate::commit_factory::Signature;
use crate::storage::BranchState;

type Version1Conflict = (SchemaVersion, ConflictKind, Vec<RowId>, Vec<String>, String);

#[derive(Deserialize)]
enum Version1Source {
    Remote(ChunkHash, Vec<Version1Conflict>),
    Branch(String, Box<BranchState>),
}

type Version1Resolution = BTreeMap<SchemaVersion, BTreeMap<RowId, RowWrite>>;
type AmendedPart = (SchemaVersion, CommitId, RowId, Option<ColumnId>);
type VersionedRows = BTreeSet<(SchemaVersion, RowId)>;

/// The writes, the amendments, the accepted consequences, the decided rows and the won moves.
type Version2Resolution = (
    Version1Resolution,
    BTreeMap<AmendedPart, (AmendmentKind, RowDelta)>,
    VersionedRows,
    VersionedRows,
    Vec<[Vec<AmendedPart>; 2]>,
);

/// Adds the named and the violating rows, and then the assigned and the accepted ones.
type Version3Resolution =
    (Version2Resolution, [BTreeMap<RowId, SchemaVersion>; 2], [BTreeSet<RowId>; 2]);

/// Decodes `body`, which has the format `version`.
pub(super) fn decode_stopped_merge(version: u8, body: &[u8]) -> Result<StoppedMerge, DecodeError> {
    match version {
        1 => decode_version_1(body),
        2 => decode_with_signature::<Version2Resolution>(body),
        _ => decode_with_signature::<Version3Resolution>(body),
    }
}

fn decode_with_signature<Resolution: DeserializeOwned + Default + PartialEq>(
    body: &[u8],
) -> Result<StoppedMerge, DecodeError> {
    let (source, resolutions, _, resolved_objects, reports): (
        _,
        [Resolution; STAGE_COUNT],
        Option<Signature>,
        _,
        _,
    ) = decode(StoppedMerge::NAME, body)?;
    let has_discarded_choices = resolutions.iter().any(|it| *it != Resolution::default());
    let (drafts, head_tip, signature) = Default::default();
    Ok(StoppedMerge {
        source,
        drafts,
        has_discarded_choices,
        renumbers_inserts: true,
        head_tip,
        signature,
        resolved_objects,
        reports,
    })
}

fn decode_version_1(body: &[u8]) -> Result<StoppedMerge, DecodeError> {
    let (source, resolutions, resolved_objects, reports): (
        _,
        [Version1Resolution; STAGE_COUNT],
        _,
        _,
    ) = decode(StoppedMerge::NAME, body)?;
    let convert_conflict = |(version, kind, rows, columns, message)| {
        let (consequences, causes) = Default::default();
        Conflict { version, kind, rows, columns, message, consequences, causes }
    };
    let source = match source {
        Version1Source::Remote(mirror, refusals) => {
            let refusals = refusals.into_iter().map(convert_conflict).collect();
            MergeSource::Remote { mirror, refusals, checks_late_commits: true }
        }
        Version1Source::Branch(name, state) => MergeSource::Branch { name, state },
    };
    let has_discarded_choices = resolutions.iter().any(|writes| !writes.is_empty());
    let (drafts, head_tip, signature) = Default::default();
    Ok(StoppedMerge {
        source,
        drafts,
        has_discarded_choices,
        renumbers_inserts: true,
        head_tip,
        signature,
        resolved_objects,
        reports,
    })
}
