//! The commands that a user runs in one clone.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use anabranch_client::{
    Error, ErrorCode, MigrationFile, MigrationSource, Repository, ResetMode, ResultSet,
    SchemaVersion, ScriptOptions, WriteListing,
};
use itertools::Itertools;

use super::action::Edit;
use super::ledger::{Effect, MAX_INCREMENT_COUNT};
use super::schema::{Contents, Migration, WriteId, format_key, has_notes_table};
use super::user::User;

pub const MAIN: &str = "main";

/// What the remote is known to hold.
#[derive(Default)]
pub struct RemoteState {
    /// The rows of `main` after the previous action.
    pub contents: Contents,
    /// The writes for which a push of `main` has succeeded.
    pub acknowledged: BTreeSet<WriteId>,
    /// The writes of each pushed branch.
    pub branches: BTreeMap<String, BTreeSet<WriteId>>,
}

impl RemoteState {
    pub fn list_writes(&self, branch: &str) -> BTreeSet<WriteId> {
        self.branches.get(branch).unwrap_or(&self.contents.receipts).clone()
    }
}

fn run_script(clone: &Repository, sql: &str, options: ScriptOptions) -> Result<(), Error> {
    clone.connect_sql()?.execute_script(sql, options, &mut ResultSet::default()).map(drop)
}

/// Resolves the conflicts of a command that may be refused, and returns whether it took effect.
pub fn accept_refusal<T>(
    user: &mut User,
    name: &str,
    result: Result<T, Error>,
    their_writes: &BTreeSet<WriteId>,
) -> Result<bool, String> {
    let Err(error) = result else {
        user.record.add_event(name, "");
        return Ok(true);
    };
    user.record.add_event(&format!("refused {name}"), &error);
    match error.get_code() {
        ErrorCode::Conflict if user.clone.get_status().unwrap().conflict_count > 0 => {
            user.follow_hint(&error, their_writes).map(|()| true)
        }
        ErrorCode::Conflict | ErrorCode::SchemaVersion | ErrorCode::Usage | ErrorCode::NotFound => {
            Ok(false)
        }
        _ => Err(format!("unexpected error: {name}: {error}")),
    }
}

fn select_row(contents: &Contents, is_comment: bool, selector: usize) -> Option<String> {
    let names = contents.rows.keys().filter(|name| name.contains('/') == is_comment).collect_vec();
    // Half of all writes contend for the first row.
    names.into_iter().cycle().nth(selector / 2 * (selector % 2)).cloned()
}

pub fn write_row(
    user: &mut User,
    edit: Edit,
    selector: usize,
    should_commit: bool,
) -> Result<(), String> {
    let (contents, id) = (user.read_contents()?, user.record.action_number);
    let is_comment = matches!(edit, Edit::UpdateComment { .. } | Edit::DeleteComment);
    let selected = select_row(&contents, is_comment, selector);
    let edit = if selected.is_some() { edit } else { Edit::InsertIssue };
    let mut row = selected.unwrap_or_default();
    let connection = &mut user.clone.connect_sql().unwrap();
    let has_notes = has_notes_table(connection);
    let exponent = user.record.amount_count;
    assert!(exponent < MAX_INCREMENT_COUNT);
    let (effect, mut sql) = match edit {
        Edit::Set(column) => {
            let table = if column == "note" && has_notes { "notes" } else { "issues" };
            (
                Effect::Set(column),
                format!("UPDATE {table} SET {column} = {id} WHERE name = '{row}';"),
            )
        }
        Edit::Increment => {
            let sql = format!(
                "UPDATE issues SET views = views + {} WHERE name = '{row}';",
                4i64.pow(exponent)
            );
            (Effect::Increment(exponent), sql)
        }
        Edit::InsertIssue | Edit::InsertNewIssue => {
            let absent =
                ["a", "b", "c"].into_iter().find(|name| !contents.rows.contains_key(*name));
            let absent = absent.filter(|_| matches!(edit, Edit::InsertIssue));
            row = absent.map_or(format!("i{id}"), str::to_owned);
            let views = if selector.is_multiple_of(3) { 0 } else { 4i64.pow(exponent) };
            let key = format_key(connection, "issues", &row);
            user.record.ledger.inserted_views.insert(id, views);
            let applied = user.clone.get_migration_status().unwrap().applied;
            let rekey = Migration::RekeyIssues { uses_title: true };
            if applied.iter().any(|(file, _)| file.text == rekey.get_text()) {
                user.record.ledger.untitled_inserts.insert(id);
            }
            (
                Effect::Insert,
                format!("INSERT INTO issues (id, name, views) VALUES ({key}, '{row}', {views});"),
            )
        }
        Edit::DeleteIssue => {
            user.record.ledger.titled_deletes.extend(contents.rows[&row].get("title").map(|_| id));
            (Effect::Delete, format!("DELETE FROM issues WHERE name = '{row}';"))
        }
        Edit::InsertComment { is_spam } => {
            let issue = row.clone();
            row = format!("{issue}/{id}");
            let key = format_key(connection, "comments", &row);
            (
                Effect::Insert,
                format!(
                    "INSERT INTO comments SELECT {key}, '{row}', NULL, {is_spam}, id FROM issues WHERE name = '{issue}';"
                ),
            )
        }
        Edit::UpdateComment { is_spam } => (
            Effect::Set("body"),
            format!("UPDATE comments SET body = {id}, is_spam = {is_spam} WHERE name = '{row}';"),
        ),
        Edit::DeleteComment => {
            (Effect::Delete, format!("DELETE FROM comments WHERE name = '{row}';"))
        }
    };
    match edit {
        Edit::InsertIssue | Edit::InsertNewIssue if has_notes => {
            sql += &format!(
                " INSERT INTO notes VALUES ('{row}', NULL) ON CONFLICT (name) DO UPDATE SET note = NULL;"
            )
        }
        Edit::Set("note") if has_notes => {
            let found = connection.query(&format!("SELECT 1 FROM notes WHERE name = '{row}'"), &[]);
            user.record.ledger.note_inserts.extend(found.unwrap().rows.is_empty().then_some(id));
            user.record.ledger.note_updates.insert(id);
            sql += &format!(" INSERT INTO notes VALUES ('{row}', {id}) ON CONFLICT DO NOTHING;")
        }
        Edit::DeleteIssue if has_notes => {
            user.record.ledger.note_deletions.insert(id);
            sql += &format!(" DELETE FROM notes WHERE name = '{row}';")
        }
        _ => {}
    }
    user.record.amount_count +=
        u32::from(matches!(edit, Edit::Increment | Edit::InsertIssue | Edit::InsertNewIssue));
    user.record.add_event("write", &sql);
    sql += &user.record_write(&row, effect, contents.receipts);
    let message = format!("commit {id:03}");
    let options = ScriptOptions {
        commit_message: should_commit.then_some(&message),
        ..ScriptOptions::default()
    };
    let committed = user.read_head()?;
    run_script(user.clone, &sql, options)
        .map_err(|error| format!("unexpected error: {sql}: {error}"))?;
    user.record_net_changes(&committed)
}

/// Claims an issue with what the clone has, and once more after a sync if that fails.
pub fn claim_issue(
    user: &mut User,
    state: &mut RemoteState,
    selector: usize,
) -> Result<(), String> {
    let id = user.record.action_number;
    commit_at_published_version(user)?;
    let Some(row) = select_row(&user.read_contents()?, false, selector) else { return Ok(()) };
    for _ in 0..2 {
        let seen = user.read_contents()?.receipts;
        let receipt = user.record_write(&row, Effect::Set("owner"), seen);
        let sql = format!(
            "UPDATE issues SET owner = {id} WHERE name = '{row}' AND owner IS NULL; {receipt}"
        );
        let options = ScriptOptions {
            commit_message: Some("claim"),
            is_claim: true,
            expected_row_count: Some(1),
            ..Default::default()
        };
        let result = run_script(user.clone, &sql, options);
        user.record.add_event(
            if result.is_ok() { "claim" } else { "failed claim" },
            format_args!("{row} {result:?}"),
        );
        sync_branch(user, state)?;
        if result.is_ok() {
            state.acknowledged.insert(id);
            return Ok(());
        }
    }
    user.record.ledger.refused.insert(id);
    Ok(())
}

pub fn sync_branch(user: &mut User, state: &mut RemoteState) -> Result<(), String> {
    let branch = user.clone.get_status().unwrap().branch;
    let needs_merge = Cell::new(false);
    user.run_to_completion("sync", &state.list_writes(&branch), |clone, policy| {
        let error = match clone.sync(None, policy) {
            Ok(report) => return Ok(report.writes),
            Err(error) => error,
        };
        let hint = error.get_hint().unwrap_or_default();
        needs_merge.set(hint.contains(&format!("`anabranch merge {branch}`")));
        match error {
            Error::AfterResolution { .. } => Err(error),
            _ if needs_merge.get() => Ok(WriteListing::default()),
            _ => Err(error),
        }
    })?;
    // The hint says to deliver the branch through `main`, which must then succeed.
    if needs_merge.get() {
        if user.record.forcibly_retired_version == 0 {
            return Err(format!(
                "stranded branch: the remote refuses {branch} without a forced retirement"
            ));
        }
        merge_into_main(user, state, &branch)?;
        return sync_branch(user, state);
    }
    let connection = &mut user.clone.connect_sql_at("HEAD").unwrap();
    let committed = Contents::read(connection, &mut user.record.names_by_key)?.receipts;
    match branch.as_str() {
        MAIN => state.acknowledged.extend(committed),
        _ => _ = state.branches.insert(branch, committed),
    }
    Ok(())
}

/// Returns the ID and the message of one of the last few commits that wrote rows.
fn select_commit(user: &User, selector: usize) -> Option<(String, String)> {
    let commits = user.clone.read_log(None).unwrap().map(Result::unwrap);
    let commits = commits.filter(|commit| commit.message.starts_with("commit "));
    let commits = commits.sorted_by(|left, right| right.message.cmp(&left.message)).take(4);
    commits.cycle().nth(selector % 4).map(|commit| (commit.id.to_string(), commit.message))
}

pub fn revert_commit(user: &mut User, selector: usize) -> Result<(), String> {
    user.clone.commit(&format!("commit {:03}", user.record.action_number)).unwrap();
    let Some((id, message)) = select_commit(user, selector) else { return Ok(()) };
    user.record.transcript.push(format!("    of {message}"));
    let before = user.read_contents()?;
    let result = user.clone.revert(&id);
    if result.as_ref().is_err_and(|error| error.get_code() == ErrorCode::Conflict) {
        user.clone.abort_merge().unwrap();
    }
    accept_refusal(user, "revert", result, &before.receipts)?;
    for id in before.receipts.difference(&user.read_contents()?.receipts) {
        user.record.ledger.withdrawn.insert(*id);
        user.record.reverted.insert(*id);
    }
    Ok(())
}

/// Resets to `HEAD`, or to the state before the clone's last one or two commits if they are unpushed.
pub fn reset_branch(user: &mut User, selector: usize, is_hard: bool) -> Result<(), String> {
    let commits = user.clone.read_log(None).unwrap().map(Result::unwrap).take(selector % 3);
    let count = commits.take_while(|commit| !commit.is_pushed).count();
    user.record.transcript.push(format!("    to HEAD~{count}"));
    let before = user.read_contents()?;
    let mode = if is_hard { ResetMode::Hard } else { ResetMode::KeepChanges };
    let result = user.clone.reset(&format!("HEAD~{count}"), mode);
    accept_refusal(user, "reset", result, &before.receipts)?;
    let after = user.read_contents()?;
    if !is_hard && after != before {
        return Err(format!("reset changed rows: {before:?} became {after:?}"));
    }
    user.record.ledger.withdrawn.extend(before.receipts.difference(&after.receipts));
    let committed = user.read_head()?;
    user.record_net_changes(&committed)
}

pub fn start_experiment(user: &mut User) -> Result<(), String> {
    let applied = user.clone.get_migration_status().unwrap().applied;
    let mut files = applied.into_iter().map(|(file, _)| file).collect_vec();
    files.push(MigrationFile {
        version: SchemaVersion(files.len() as u32 + 1),
        name: "experiment".into(),
        text: "ALTER TABLE issues ADD COLUMN experiment TEXT;".into(),
    });
    let result = user.clone.migrate(MigrationSource::Files(&files), None);
    accept_refusal(user, "experiment", result, &BTreeSet::new()).map(drop)
}

pub fn abort_experiment(user: &mut User) -> Result<(), String> {
    if user.is_experimenting() {
        user.run_to_completion("abort", &BTreeSet::new(), |clone, _| {
            clone.abort_migration().map(|_| WriteListing::default())
        })?;
    }
    Ok(())
}

/// Commits the clone's changes at a published version.
pub fn commit_at_published_version(user: &mut User) -> Result<(), String> {
    abort_experiment(user)?;
    user.clone
        .commit(&format!("commit {:03}", user.record.action_number))
        .map(drop)
        .map_err(|error| format!("stranded clone: {error}"))
}

pub fn merge_remote_branch(
    user: &mut User,
    name: &str,
    their_writes: &BTreeSet<WriteId>,
) -> Result<(), String> {
    user.clone.commit(&format!("commit {:03}", user.record.action_number)).unwrap();
    user.run_to_completion("merge of a remote branch", their_writes, |clone, policy| {
        clone.merge(&format!("origin/{name}"), policy).map(|it| it.writes)
    })
}

pub fn merge_into_main(
    user: &mut User,
    state: &mut RemoteState,
    branch: &str,
) -> Result<(), String> {
    commit_at_published_version(user)?;
    let their_writes = user.read_contents()?.receipts;
    user.run_to_completion("switch", &their_writes, |clone, _| {
        clone.switch_branch(MAIN).map(|()| WriteListing::default())
    })?;
    sync_branch(user, state)?;
    user.run_to_completion("merge of a branch", &their_writes, |clone, policy| {
        clone.merge(branch, policy).map(|it| it.writes)
    })?;
    user.run_to_completion("deletion of a branch", &their_writes, |clone, _| {
        clone.delete_branch(branch, true).map(|()| WriteListing::default())
    })
}
