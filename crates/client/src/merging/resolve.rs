//! Continues a stopped merge with a user's choice.

use anabranch_base::ErrorCode;
use anabranch_history::{CommitId, Conflict};
use anabranch_table::RowId;

use super::attempt::Attempt;
use super::stop::Stop;
use super::{Merging, Side};
use crate::announcement::finish_merge;
use crate::connections::ConnectionCache;
use crate::remote::list_work_versions;
use crate::storage::{CloneStorage, Update};
use crate::{ConflictPolicy, Error, Result};

/// What a resolution did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ResolveReport {
    /// The number of conflicts that were resolved.
    pub resolved_count: usize,
    /// The number of conflicts now. At zero the merge is complete and the clone has moved.
    pub remaining_count: usize,
    /// The commit that holds the resolution, once the merge is complete.
    pub commit: Option<CommitId>,
}

/// Implements [`crate::Repository::resolve`].
pub(crate) fn resolve_conflicts(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    side: Side,
    table: Option<&str>,
    keys: &[String],
) -> Result<ResolveReport> {
    let Some(table) = table else {
        let mut update = Update::begin(storage)?;
        let work_versions = list_work_versions(&update)?;
        let result = Merging::resume(&mut update, connections)?.run(ConflictPolicy::Choose(side));
        finish_merge(update, &work_versions)?;
        let report = result?;
        return Ok(ResolveReport {
            resolved_count: report.resolved_conflict_count,
            remaining_count: 0,
            commit: report.commit,
        });
    };
    resolve_once(storage, connections, |merging, stop| {
        let conflicts = select_conflicts(merging, stop, table, keys)?;
        merging.choose_side(stop, &conflicts, side).map(|()| conflicts.len())
    })
}

/// Implements [`crate::Repository::resolve_with_sql`].
pub(crate) fn resolve_with_sql(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    sql: &str,
) -> Result<ResolveReport> {
    resolve_once(storage, connections, |merging, stop| merging.apply_sql(stop, sql))
}

fn resolve_once(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    resolve: impl Fn(&mut Merging, &Stop) -> Result<usize>,
) -> Result<ResolveReport> {
    let mut update = Update::begin(storage)?;
    let work_versions = list_work_versions(&update)?;
    let mut merging = Merging::resume(&mut update, connections)?;
    let (mut attempt, resolved_count) = merging.fetch_and_retry(|merging| {
        let attempt = merging.attempt_merge()?;
        let Attempt::Stopped(stop) = &attempt else { return Ok((attempt, 0)) };
        resolve(merging, stop).map(|resolved_count| (attempt, resolved_count))
    })?;
    if let Attempt::Stopped(_) = attempt {
        attempt = merging.fetch_and_retry(Merging::attempt_merge)?;
    }
    let mut report = ResolveReport { resolved_count, ..ResolveReport::default() };
    match attempt {
        Attempt::Merged(merged) => report.commit = merged.commit,
        Attempt::Stopped(stop) => {
            merging.record_stop(&stop)?;
            report.remaining_count = stop.conflicts.len();
        }
    }
    finish_merge(update, &work_versions).map(|()| report)
}

fn select_conflicts(
    merging: &Merging,
    stop: &Stop,
    table_name: &str,
    keys: &[String],
) -> Result<Vec<Conflict>> {
    let schema =
        merging.update.get_history().get_schema(&stop.conflicted, stop.conflicts[0].version)?;
    let create_error = || {
        let message =
            format!("no conflict matches {}", [table_name, &keys.join(" ")].join(" ").trim_end());
        Error::refuse_with_hint(
            ErrorCode::NotFound,
            message,
            "run `anabranch conflicts` to list them",
        )
    };
    let table = schema.find_table(table_name).ok_or_else(create_error)?;
    let keys = keys.chunks(table.primary_key.len()).map(|values| table.parse_key(values));
    let keys = keys.collect::<Result<Vec<_>, _>>()?;
    let is_selected =
        |row: &RowId| row.table == table.id && (keys.is_empty() || keys.contains(&row.key));
    let selected = stop.conflicts.iter().filter(|conflict| conflict.rows.iter().any(is_selected));
    let selected: Vec<_> = selected.cloned().collect();
    if selected.is_empty() { Err(create_error()) } else { Ok(selected) }
}

impl Merging<'_> {
    /// Makes `side` win `conflicts`, which are some or all of those of `stop`.
    pub(super) fn choose_side(
        &mut self,
        stop: &Stop,
        conflicts: &[Conflict],
        side: Side,
    ) -> Result<()> {
        let merge = stop.to_merge(self.update.get_history());
        if self.resolutions[stop.stage].choose_side(&merge, conflicts, side)? {
            return Ok(());
        }
        let message =
            format!("the rows of that side do not resolve the conflict: {}", conflicts[0].message);
        let hint = "choose the other side, or correct the rows with `anabranch resolve --sql`";
        Err(Error::refuse_with_hint(ErrorCode::Conflict, message, hint))
    }
}
