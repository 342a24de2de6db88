//! Merges a branch whose last migration the current branch has under a later number.
//!
//! The commits of that version name another chain, so no log with this one can hold them. Grafts take
//! their place, and one new commit makes their net change. The grafts keep it from being made twice.

use std::collections::HashSet;

use anabranch_base::ErrorCode;
use anabranch_history::{
    BULK_ROW_COUNT, Branch, Commit, CommitContent, CommitKind, History, LogTimeline, Parent,
};
use anabranch_migrate::{MigrationFile, compute_chain_hash};
use anabranch_table::{ColumnId, Row, RowChange, SchemaVersion, Snapshot, TableSchema};
use itertools::Itertools;

use crate::commit::merge_commits;
use crate::commit_factory::CommitFactory;
use crate::revisions::merge_selection;
use crate::storage::{LocalTables, Workspace};
use crate::upgrade::merge_table_rows;
use crate::{Error, Result};

/// The net change of the commits that a branch made on a renumbered migration.
pub(super) struct RenumberedChange {
    name: String,
    /// The changed rows before and after those commits, in the current schema.
    sides: [LocalTables; 2],
}

/// Returns the version of `head` whose migration is the last one of `source`, if the chains differ only
/// in the migrations that `head` has before that one.
pub(super) fn find_renumbered_version(
    history: &History,
    head: &Branch,
    source: &Branch,
) -> Result<Option<SchemaVersion>> {
    let (version, chain_hash) = (source.get_version(), source.get_chain_hash());
    if version.0 < 2 || head.has_version(version, chain_hash) {
        return Ok(None);
    }
    let common = SchemaVersion(version.0 - 1);
    let common_hash = source.get_version_info(common).unwrap_or_default().chain_hash;
    for later in (version.0 + 1..=head.get_version().0).map(SchemaVersion) {
        let file = MigrationFile { version, ..history.get_migration(head, later)? };
        if head.has_version(common, common_hash)
            && compute_chain_hash(&common_hash, &file)? == chain_hash
        {
            return Ok(Some(later));
        }
    }
    Ok(None)
}

/// Replaces by grafts those of `commits` that were made on the last migration of `source`, which is
/// `renumbered` in `workspace`. Returns the change of the new ones. `commits` follow the entry with `base_index`.
pub(super) fn extract_change(
    factory: &CommitFactory,
    workspace: &Workspace,
    (name, source): (&str, &Branch),
    base_index: u64,
    renumbered: SchemaVersion,
    commits: &mut [Commit],
) -> Result<RenumberedChange> {
    let (history, head, version) =
        (workspace.get_history(), workspace.get_head(), source.get_version());
    let originals = commits.to_vec();
    for commit in commits.iter_mut().filter(|it| it.schema_version == version) {
        if commit.is_header() || commit.get_oldest_written_version().is_some_and(|it| it < version)
        {
            return Err(create_refusal(
                name,
                "a commit is pushed, or also writes an older version",
            ));
        }
        let (kind, parents) = (CommitKind::Graft { missing: commit.id() }, commit.parents.clone());
        *commit = Commit::new(CommitContent { kind, parents, ..CommitContent::default() });
    }
    // An earlier merge has made the changes of the commits whose grafts the branch has.
    let missing =
        history.list_missing_and_repeated_commits(head, &LogTimeline::default(), commits)?;
    let missing: HashSet<_> = missing.iter().map(|(commit, _)| commit.id()).collect();
    let is_base = |(original, commit): &(Commit, &Commit)| {
        original.schema_version < version || !missing.contains(&commit.id())
    };
    let others = originals.into_iter().zip(&*commits).filter(is_base).map(|it| it.0).collect_vec();
    let start = history.rewind(source, base_index)?;
    let (base, _) = merge_selection(factory, workspace, &start, source, &others, version)?;
    let [before, after] = [history.get_head(&base)?, history.get_head(source)?];
    let empty = Snapshot::new(history.get_schema(head, head.get_version())?);
    let mut sides = [empty.clone(), empty];
    for table in after.list_changed_tables(history.get_nodes(), &before)? {
        let Some((target, indexes)) = map_columns(history, head, (version, renumbered), table)?
        else {
            return Err(create_refusal(
                name,
                &format!("another migration changes the table {}", table.name),
            ));
        };
        let convert_row = |row: Row| -> Row {
            let cells = target.columns.iter().zip(&indexes);
            cells
                .map(|(column, index)| index.map_or(&column.absent_value, |it| &row[it]).clone())
                .collect()
        };
        for batch in &before.diff_table(history.get_nodes(), table, &after).chunks(BULK_ROW_COUNT) {
            let mut changes = [Vec::new(), Vec::new()];
            for change in batch {
                let RowChange { key, before, after } = change?;
                for (changes, row) in changes.iter_mut().zip([before, after]) {
                    let insert =
                        |row| RowChange { key: key.clone(), before: None, after: Some(row) };
                    changes.extend(row.map(convert_row).map(insert));
                }
            }
            for (side, changes) in sides.iter_mut().zip(changes) {
                side.apply_changes(history.get_nodes(), &[(target.id, changes)])?;
            }
        }
    }
    Ok(RenumberedChange { name: name.to_owned(), sides: sides.map(|side| side.tables) })
}

/// Returns the current table of `head` that is `table` of the other chain, and the index in `table` of
/// each of its columns. Returns `None` unless a write means the same in both: no migration from
/// `version` on, other than `renumbered`, may read or change the rows.
fn map_columns(
    history: &History,
    head: &Branch,
    (version, renumbered): (SchemaVersion, SchemaVersion),
    table: &TableSchema,
) -> Result<Option<(TableSchema, Vec<Option<usize>>)>> {
    let (schema, current) =
        (history.get_schema(head, renumbered)?, history.get_schema(head, head.get_version())?);
    let Some(named) = schema.find_table(&table.name) else { return Ok(None) };
    let Some(target) = current.get_table(named.id) else { return Ok(None) };
    for other in
        (version.0..=head.get_version().0).map(SchemaVersion).filter(|&it| it != renumbered)
    {
        let plan = history.get_plan(head, other)?;
        if plan.previous_schema().get_table(named.id).is_some() && !plan.preserves_rows(named.id) {
            return Ok(None);
        }
    }
    let mut indexes = vec![None; target.columns.len()];
    for (index, column) in table.columns.iter().enumerate() {
        let is_same = |it: &&anabranch_table::Column| {
            (&it.name, it.column_type, it.merge_rule)
                == (&column.name, column.column_type, column.merge_rule)
        };
        let same = named.columns.iter().find(is_same);
        let Some(position) = same.and_then(|it| target.get_column_index(it.id)) else {
            return Ok(None);
        };
        indexes[position] = Some(index);
    }
    let list_key_names = |table: &TableSchema| {
        let content: &[ColumnId] =
            table.content_key.as_ref().map_or(&[], |key| &key.source_columns);
        (table.get_column_names(&table.primary_key), table.get_column_names(content))
    };
    Ok((list_key_names(table) == list_key_names(named))
        .then(|| (TableSchema::clone(target), indexes)))
}

impl RenumberedChange {
    /// Commits the change to `branch`, which has the grafts, as a descendant of `parents`. Returns the
    /// commit and the new branch, unless no row changes.
    pub fn commit(
        self,
        factory: &CommitFactory,
        history: &History,
        branch: &Branch,
        parents: Vec<Parent>,
    ) -> Result<Option<(Commit, Branch)>> {
        let (Self { name, sides: [before, after] }, current) = (self, history.get_head(branch)?);
        let create_error = |cause: String| {
            Error::refuse_with_hint(
                ErrorCode::Conflict,
                format!("the commits of {name:?} conflict with the current branch: {cause}"),
                format!(
                    "undo that change here or on the branch {name:?} with a commit, and repeat the command"
                ),
            )
        };
        let sides = [before, after, current.tables];
        let tables =
            merge_table_rows(history.get_nodes(), &current.schema, sides, false, &create_error)?;
        let merged = Snapshot { schema: current.schema, tables };
        let Some(changeset) = history.record_changeset(branch, &merged, &Default::default())?
        else {
            return Ok(None);
        };
        let message = format!("Repeat the commits of {name} on the renumbered migration");
        let content = factory.describe_commit(branch, CommitKind::Regular, &message);
        let commit = Commit::new(CommitContent { parents, changesets: vec![changeset], ..content });
        let merged = merge_commits(factory, history, branch, std::slice::from_ref(&commit), &[])?;
        Ok(Some((commit, merged.map_err(|conflict| create_error(conflict.message))?)))
    }
}

fn create_refusal(name: &str, cause: &str) -> Error {
    Error::refuse_with_hint(
        ErrorCode::SchemaVersion,
        format!("the commits of {name:?} cannot be repeated on the renumbered migration: {cause}"),
        format!(
            "print their rows with `anabranch log {name}` and `anabranch show COMMIT`, and write them again"
        ),
    )
}
