//! Resolves one merge by a random mix of `resolve --sql` and choices.
//!
//! Each row has an immutable token. Grants refer to the primary key and to the UNIQUE login of a user, with
//! random actions, and the edits and statements change, exchange and reuse both. These properties must hold:
//!
//! 1. A refused command leaves the clone's state file as it was, and has a hint.
//! 2. No token is duplicated, and each title is on the token for which it was written.
//! 3. Each reference leads to a parent that one of its authors meant.
//! 4. The last title that a statement assigned stands, unless a write to its row is listed as discarded.
//! 5. A row disappears only by a delete of it or of a parent that was meant, or by a listed discard.
//! 6. `theirs` finishes the merge after an abort.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_client::{ConflictPolicy, ErrorCode, ListedWrite, Side, Value};
use itertools::Itertools;
use rand::prelude::*;

use crate::model::Counts;
use crate::model::seeds::{list_seeds, run_seeds, run_with_timeout};
use crate::support::{Remote, TestClone};

/// Tokens below this are users, and the others are grants.
const FIRST_GRANT_TOKEN: i64 = 50;
/// A title is its row's token times this, plus a serial number.
const TITLE_FACTOR: i64 = 1000;
const MAX_STEP_COUNT: usize = 14;

const INITIAL_ROWS: &str = "INSERT INTO users VALUES (1, 1, 1000, 1), (2, 2, 2000, 2);
    INSERT INTO grants VALUES (1, 50, 50000, 1, NULL), (2, 51, 51000, NULL, 2)";
/// Each referring column of `grants` with its column of `users`.
const REFERENCES: [(&str, &str); 2] = [("user_id", "id"), ("login", "login")];
const SELECT_ROWS: &str = "SELECT token, id, title, NULL, NULL FROM users UNION ALL
    SELECT token, id, title, (SELECT token FROM users WHERE id = user_id),
      (SELECT token FROM users WHERE login = grants.login) FROM grants";

/// A row of [`SELECT_ROWS`].
struct TokenRow {
    token: i64,
    key: i64,
    title: i64,
    parents: [Option<i64>; 2],
}

/// One statement, and what it means if it succeeds.
#[derive(Default)]
struct Edit {
    sql: String,
    title: Option<i64>,
    /// The child's token, the index of the reference, and the parent's token.
    reference: Option<(i64, usize, i64)>,
    deleted_token: Option<i64>,
}

struct History {
    random: StdRng,
    log: Vec<String>,
    serial: i64,
    /// The keys that each token has had on a side.
    keys: BTreeMap<i64, BTreeSet<i64>>,
    meant_references: BTreeSet<(i64, usize, i64)>,
    deleted_tokens: BTreeSet<i64>,
    /// The last title that a resolving statement has assigned to each token.
    assigned_titles: BTreeMap<i64, i64>,
    counts: Counts,
}

fn get_table_name(token: i64) -> &'static str {
    if token < FIRST_GRANT_TOKEN { "users" } else { "grants" }
}

fn read_rows(clone: &TestClone) -> Vec<TokenRow> {
    let text = clone.query(SELECT_ROWS);
    let parse_row = |row: &str| {
        let cells = row.split('|').map(|cell| cell.parse().ok()).collect_vec();
        let [token, key, title] = [0, 1, 2].map(|index| cells[index].unwrap());
        TokenRow { token, key, title, parents: [cells[3], cells[4]] }
    };
    text.split(", ").filter(|row| !row.is_empty()).map(parse_row).collect()
}

impl History {
    fn draw_schema(&mut self) -> String {
        let actions = ["CASCADE", "CASCADE", "SET NULL", "NO ACTION"];
        let references = REFERENCES.map(|(column, target)| {
            let [on_delete, on_update] = [(); 2].map(|()| actions.choose(&mut self.random).unwrap());
            format!("{column} INTEGER REFERENCES users ({target}) ON DELETE {on_delete} ON UPDATE {on_update}")
        });
        let columns = "id INTEGER PRIMARY KEY, token INTEGER, title INTEGER";
        format!(
            "CREATE TABLE users ({columns}, login INTEGER UNIQUE); CREATE TABLE grants ({columns}, {})",
            references.join(", ")
        )
    }

    fn draw_token(&mut self, is_user: bool) -> i64 {
        let tokens = self.keys.keys().filter(|&&token| !is_user || token < FIRST_GRANT_TOKEN);
        *tokens.choose(&mut self.random).unwrap()
    }

    /// `may_insert` is false for a resolving statement.
    fn draw_edit(&mut self, may_insert: bool) -> Edit {
        self.serial += 1;
        let (token, user) = (self.draw_token(false), self.draw_token(true));
        let (table, index) = (get_table_name(token), self.random.random_range(0..2));
        let (column, target) = REFERENCES[index];
        let [value, other_value] = [(); 2].map(|()| self.random.random_range(1..=4));
        let parent = format!("(SELECT {target} FROM users WHERE token = {user})");
        let mut edit = Edit::default();
        edit.sql = match self.random.random_range(0..if may_insert { 13 } else { 9 }) {
            0..=2 => {
                let title = *edit.title.insert(token * TITLE_FACTOR + self.serial);
                format!("UPDATE {table} SET title = {title} WHERE token = {token}")
            }
            3 => format!("UPDATE {table} SET id = {value} WHERE token = {token}"),
            4 => format!("UPDATE {table} SET id = id + 4 WHERE token = {token}"),
            5 | 6 => format!("UPDATE users SET login = {value} WHERE token = {user}"),
            7 if table == "grants" => {
                edit.reference = Some((token, index, user));
                format!("UPDATE grants SET {column} = {parent} WHERE token = {token}")
            }
            7 | 8 => {
                edit.deleted_token = Some(token);
                format!("DELETE FROM {table} WHERE token = {token}")
            }
            9 => format!("UPDATE users SET {target} = 3 - {target} WHERE {target} <= 2"),
            10 | 11 => {
                let token = 2 + self.serial;
                format!("INSERT INTO users VALUES ({value}, {token}, {token}000, {other_value})")
            }
            _ => {
                let token = FIRST_GRANT_TOKEN + 1 + self.serial;
                format!(
                    "INSERT INTO grants (id, token, title, {column}) VALUES ({value}, {token}, {token}000, {parent})"
                )
            }
        };
        edit
    }

    /// Records the rows of `clone` as those that an author meant.
    fn record_rows(&mut self, clone: &TestClone) {
        for TokenRow { token, key, parents, .. } in read_rows(clone) {
            self.keys.entry(token).or_default().insert(key);
            let parents = parents.into_iter().enumerate();
            self.meant_references.extend(parents.filter_map(|it| Some((token, it.0, it.1?))));
        }
    }

    fn commit_edits(&mut self, name: &str, clone: &TestClone) {
        for _ in 0..self.random.random_range(3..=8) {
            let edit = self.draw_edit(true);
            if clone.connect_sql().unwrap().query(&edit.sql, &[]).is_err() {
                continue;
            }
            self.log.push(format!("{name} edit {}", edit.sql));
            self.deleted_tokens.extend(edit.deleted_token);
            self.record_rows(clone);
            if self.random.random_bool(0.7) {
                self.log.push(format!("{name} commit"));
                clone.commit("edit").unwrap();
            }
        }
        self.log.push(format!("{name} commit"));
        clone.commit("edit").unwrap();
    }

    /// Runs one random `resolve`. Returns the discarded writes if it completes the merge.
    fn run_step(&mut self, clone: &TestClone) -> Result<Option<Vec<ListedWrite>>, String> {
        let read_state = || std::fs::read(clone.get_directory().join(".anabranch/state")).unwrap();
        let (state, conflicts) = (read_state(), clone.list_conflicts().unwrap());
        self.log.extend(conflicts.iter().map(|it| format!("  conflict: {}", it.message)));
        let (mut edit, side) =
            (None, *[Side::Ours, Side::Theirs].choose(&mut self.random).unwrap());
        let (command, result) = match self.random.random_range(0..10) {
            0 => (format!("{side:?}"), clone.resolve(side, None, &[])),
            1..=3 => {
                let conflict = conflicts.choose(&mut self.random).unwrap();
                let key = conflict.key.iter().map(|(_, value)| value.to_string()).collect_vec();
                let result = clone.resolve(side, Some(&conflict.table), &key);
                (format!("{side:?} {} {}", conflict.table, key.join(" ")), result)
            }
            _ => {
                let sql = &edit.insert(self.draw_edit(false)).sql;
                (sql.clone(), clone.resolve_with_sql(sql))
            }
        };
        self.log.push(format!(
            "resolve {command} => {:?}",
            result.as_ref().err().map(ToString::to_string)
        ));
        let kind = if edit.is_some() { "statement" } else { "choice" };
        let outcome = if result.is_ok() { "accepted" } else { "refused" };
        *self.counts.entry(format!("{outcome} {kind}")).or_default() += 1;
        let error = match result {
            Ok(report) => {
                let Edit { title, reference, deleted_token, .. } = edit.unwrap_or_default();
                self.assigned_titles.extend(title.map(|title| (title / TITLE_FACTOR, title)));
                self.meant_references.extend(reference);
                self.deleted_tokens.extend(deleted_token);
                return Ok((report.remaining_count == 0).then_some(report.writes.discarded));
            }
            Err(error) => error,
        };
        match error.get_code() {
            _ if read_state() != state => Err(format!("property 1, changed state: {error}")),
            ErrorCode::Constraint => Ok(None),
            ErrorCode::Conflict | ErrorCode::Usage if error.get_hint().is_some() => Ok(None),
            _ => Err(format!("property 1, unexpected error: {error}")),
        }
    }

    fn check_rows(&self, rows: &[TokenRow], discarded: &[ListedWrite]) -> Result<(), String> {
        if let Some(token) = rows.iter().map(|row| row.token).duplicates().next() {
            return Err(format!("property 2, duplicate token: {token}"));
        }
        let is_listed = |token| {
            let has_key = |value: &Value| matches!(value, Value::Integer(key) if self.keys[&token].contains(key));
            discarded.iter().any(|it| it.table == get_table_name(token) && has_key(&it.key[0].1))
        };
        for &TokenRow { token, title, parents, .. } in rows {
            if title / TITLE_FACTOR != token {
                return Err(format!("property 2, title of another row: {title} on {token}"));
            }
            for (index, parent) in parents.into_iter().enumerate() {
                if parent.is_some_and(|it| !self.meant_references.contains(&(token, index, it))) {
                    return Err(format!("property 3, other parent: {parent:?} of {token}"));
                }
            }
            if self.assigned_titles.get(&token).is_some_and(|it| *it != title) && !is_listed(token)
            {
                return Err(format!("property 4, lost assignment: {title} on {token}"));
            }
        }
        for &token in self.keys.keys().filter(|&&it| rows.iter().all(|row| row.token != it)) {
            let references = self.meant_references.iter().filter(|it| it.0 == token);
            let mut causes = references.map(|it| it.2).chain([token]);
            if !causes.any(|it| self.deleted_tokens.contains(&it)) && !is_listed(token) {
                return Err(format!("property 5, lost row: {token}"));
            }
        }
        Ok(())
    }

    fn run(&mut self) -> Result<(), String> {
        let schema = self.draw_schema();
        let remote = Remote::start(&[&schema], INITIAL_ROWS);
        let [other, clone] = ["a", "b"].map(|name| remote.create_clone(name));
        self.log.push(schema);
        self.record_rows(&clone);
        self.commit_edits("a", &other);
        other.sync();
        self.commit_edits("b", &clone);
        if clone.try_sync().is_ok() {
            return self.check_rows(&read_rows(&clone), &[]);
        }
        let steps = (0..MAX_STEP_COUNT).map(|_| self.run_step(&clone).transpose());
        let discarded = match steps.flatten().next().transpose()? {
            Some(discarded) => discarded,
            None => {
                self.log.push("merge --abort, pull --on-conflict theirs".into());
                self.assigned_titles.clear();
                clone.abort_merge().unwrap();
                let report = clone.pull(None, ConflictPolicy::Choose(Side::Theirs));
                report.map_err(|it| format!("property 6, stopped theirs: {it}"))?.writes.discarded
            }
        };
        self.log.extend(discarded.iter().map(|write| format!("  discarded: {write}")));
        clone.try_sync().map_err(|error| format!("property 6, refused push: {error}"))?;
        other.sync();
        self.check_rows(&read_rows(&other), &discarded)
    }
}

#[test]
fn statements_mixed_with_choices_keep_rows_and_parents() {
    run_seeds(list_seeds("ANABRANCH_RESOLUTION_SEEDS", 0..300, &[]), |seed| {
        run_with_timeout(move || {
            let mut history = History {
                random: StdRng::seed_from_u64(seed),
                log: Vec::new(),
                serial: 0,
                keys: BTreeMap::new(),
                meant_references: BTreeSet::new(),
                deleted_tokens: BTreeSet::new(),
                assigned_titles: BTreeMap::new(),
                counts: Counts::new(),
            };
            let result = history.run();
            result
                .map(|()| history.counts)
                .map_err(|it| format!("{it}\n{}", history.log.join("\n")))
        })
    });
}
