//! The migrations of the random histories, each as SQL and as a function of the model's rows.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;

use super::schema::{
    Address, ForeignKey, Name, ORDINAL_COUNT, Rows, Rule, Schema, Table, Value, Values,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Migration {
    /// Gives each issue its code as its key.
    KeyUpdate,
    /// Gives each issue a content key from its code.
    Rekey,
    /// Gives each event a content key, and keeps identical events.
    Keep,
    /// Counts the comments of each issue in a `MERGE SUM` column.
    Backfill,
    /// Deletes the closed issues.
    Cleanup,
    /// Copies at most one issue of each title, without lineage.
    Ranking(Selection),
    /// Adds up the views of each title.
    Summary,
}

/// How [`Migration::Ranking`] selects its issues.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Selection {
    /// The second of each title, by a window function.
    Window,
    /// The same, in a compound query.
    Union,
    /// The second of the title 0, by `LIMIT`.
    Limit,
    /// The one with the greatest code of each title, by `NOT EXISTS`.
    Comparison,
    /// The one that has the first comment among those of its title.
    Join,
    /// Each one whose code equals its title, if that is not closed.
    Filter,
}

impl Selection {
    /// Returns a query of the title and the owner of each selected issue, and a zero.
    fn format_query(self) -> String {
        let rank = |order: &str, source: &str, position: usize| {
            format!(
                "SELECT title, owner, 0 FROM (SELECT title, owner, row_number() OVER
                   (PARTITION BY title ORDER BY {order}) AS position FROM {source})
                 WHERE position = {position}"
            )
        };
        let second = rank("priority, code", "issue", 2);
        match self {
            Self::Window => second,
            Self::Union => format!(
                "SELECT * FROM ({second} AND title = 0 UNION ALL {second} AND title <> 0)"
            ),
            Self::Limit => {
                "SELECT 0, owner, 0 FROM issue WHERE title = 0 ORDER BY priority, code LIMIT 1 OFFSET 1".into()
            }
            Self::Comparison => "SELECT title, owner, 0 FROM (SELECT * FROM issue) own WHERE NOT EXISTS
                (SELECT 1 FROM issue other WHERE other.title = own.title AND other.code > own.code)"
                .into(),
            Self::Join => rank("comment.id", "issue JOIN comment ON issue_id = issue.id", 1),
            Self::Filter => "SELECT title, owner, 0 FROM (SELECT * FROM issue)
                WHERE code = title AND is_closed = 0"
                .into(),
        }
    }

    fn select_issues(self, rows: &Rows) -> Vec<(&Address, &Values)> {
        let issues = select_rows(rows, "issue");
        let ranked = issues.sorted_by_key(|(_, it)| (it["priority"], it["code"])).collect_vec();
        let groups = ranked.iter().copied().into_group_map_by(|it| it.1["title"]).into_values();
        match self {
            Self::Window | Self::Union => groups.filter_map(|it| it.get(1).copied()).collect(),
            Self::Limit => {
                Vec::from_iter(ranked.into_iter().filter(|it| it.1["title"] == Some(0)).nth(1))
            }
            Self::Comparison => {
                groups.filter_map(|it| it.into_iter().max_by_key(|it| it.1["code"])).collect()
            }
            Self::Join => {
                let find_issue = |(_, comment): (_, &Values)| {
                    ranked.iter().copied().find(|it| it.1["id"] == comment["issue_id"])
                };
                let commented = select_rows(rows, "comment").filter_map(find_issue);
                commented.unique_by(|it| it.1["title"]).collect()
            }
            Self::Filter => (ranked.into_iter())
                .filter(|(_, it)| it["code"] == it["title"] && it["is_closed"] == Some(0))
                .collect(),
        }
    }
}

/// One row that a migration produces. A column with the name of a source column is a copy of it.
pub struct Output {
    pub table: Name,
    pub values: Values,
    /// `None` for a `GROUP BY` row, which its key identifies.
    pub source: Option<Address>,
}

fn select_rows(rows: &Rows, table: Name) -> impl Iterator<Item = (&Address, &Values)> {
    rows.iter().filter(move |(address, _)| address.table == table)
}

fn copy_rows(rows: &Rows) -> Vec<Output> {
    let copy_row = |(&address, values): (&Address, &Values)| Output {
        table: address.table,
        values: values.clone(),
        source: Some(address),
    };
    rows.iter().map(copy_row).collect()
}

/// Replaces the value of each of `columns`, given with its table, through `new_keys`.
fn convert_keys(
    rows: &Rows,
    columns: &[(Name, Name)],
    new_keys: &BTreeMap<Value, Value>,
) -> Vec<Output> {
    let mut outputs = copy_rows(rows);
    for Output { table, values, .. } in &mut outputs {
        for (_, column) in columns.iter().filter(|(name, _)| name == table) {
            values.insert(column, new_keys[&values[column]]);
        }
    }
    outputs
}

fn delete_closed_issues(schema: &Schema, rows: &Rows) -> Vec<Output> {
    let (mut removed, mut outputs) = (BTreeSet::new(), Vec::new());
    for table in &schema.tables {
        for (&address, values) in select_rows(rows, table.name) {
            let is_orphaned =
                |it: &&ForeignKey| removed.contains(&it.get_parent_key(values[it.column]));
            let orphaned = table.references.iter().filter(is_orphaned).collect_vec();
            let is_closed = values.get("is_closed").is_some_and(|value| *value != Some(0));
            if is_closed || orphaned.iter().any(|reference| reference.cascades_delete) {
                removed.extend(table.list_parent_keys(values));
            } else {
                let mut values = values.clone();
                values.extend(orphaned.iter().map(|reference| (reference.column, None)));
                outputs.push(Output { table: table.name, values, source: Some(address) });
            }
        }
    }
    outputs
}

impl Migration {
    pub const ALL: [Self; 7] = [
        Self::KeyUpdate,
        Self::Rekey,
        Self::Keep,
        Self::Backfill,
        Self::Cleanup,
        Self::Ranking(Selection::Window),
        Self::Summary,
    ];

    /// Changes `schema`, and returns the migration's text.
    pub fn apply_to_schema(self, schema: &mut Schema) -> String {
        match self {
            Self::KeyUpdate | Self::Rekey => schema.get_table_mut("issue").conversion_count += 1,
            Self::Keep => schema.get_table_mut("event").conversion_count += 1,
            _ => {}
        }
        let mut create_table = |table: Table| {
            let text = table.format_definition(schema);
            schema.tables.push(table);
            text
        };
        match self {
            Self::KeyUpdate => "UPDATE issue SET id = code;".into(),
            Self::Rekey => {
                schema.get_table_mut("issue").content_column = Some("code");
                "ALTER TABLE issue REKEY id FROM (code);".into()
            }
            Self::Keep => {
                let table = schema.get_table_mut("event");
                (table.content_column, table.keeps_duplicates) = (Some("kind"), true);
                "ALTER TABLE event REKEY id ON DUPLICATE KEEP;".into()
            }
            Self::Backfill => {
                let table = schema.get_table_mut("issue");
                table.columns.push("comment_count");
                table.rules.insert("comment_count", Rule::Sum);
                "ALTER TABLE issue ADD COLUMN comment_count INTEGER NOT NULL DEFAULT 0 MERGE SUM;
                 UPDATE issue SET comment_count =
                   (SELECT count(*) FROM comment WHERE issue_id = issue.id);"
                    .into()
            }
            Self::Cleanup => "DELETE FROM issue WHERE is_closed <> 0;".into(),
            Self::Ranking(selection) => {
                let references = vec![ForeignKey::new("ranking_id", "ranking")];
                let pin = Table { references, ..Table::new("pin", &["id", "ranking_id"]) };
                create_table(Table::new("ranking", &["id", "owner", "body"]))
                    + &create_table(pin)
                    + &format!("INSERT INTO ranking {};", selection.format_query())
            }
            Self::Summary => {
                let rules = [("votes", Rule::Sum)].into();
                create_table(Table { rules, ..Table::new("summary", &["id", "votes", "body"]) })
                    + "INSERT INTO summary SELECT title, sum(views), 0 FROM issue GROUP BY title;"
            }
        }
    }

    /// Returns the result of the migration on `rows`, which have `schema`.
    pub fn transform_rows(self, schema: &Schema, rows: &Rows) -> Vec<Output> {
        let issues = || select_rows(rows, "issue");
        let mut outputs = copy_rows(rows);
        match self {
            Self::KeyUpdate | Self::Rekey => {
                let new_keys = issues().map(|(_, values)| (values["id"], values["code"])).collect();
                let columns = [("issue", "id"), ("comment", "issue_id"), ("link", "issue_id")];
                return convert_keys(rows, &columns, &new_keys);
            }
            Self::Keep => {
                let mut next_keys = BTreeMap::new();
                let allocate_key = |(_, values): (_, &Values)| {
                    let kind = values["kind"].unwrap();
                    let key = next_keys.entry(kind).or_insert(kind * ORDINAL_COUNT);
                    *key += 1;
                    (values["id"], Some(*key - 1))
                };
                let new_keys = select_rows(rows, "event").map(allocate_key).collect();
                return convert_keys(rows, &[("event", "id"), ("note", "event_id")], &new_keys);
            }
            Self::Backfill => {
                let counts = select_rows(rows, "comment").counts_by(|(_, it)| it["issue_id"]);
                for row in outputs.iter_mut().filter(|row| row.table == "issue") {
                    let count = counts.get(&row.values["id"]).copied().unwrap_or(0);
                    row.values.insert("comment_count", Some(count as i64));
                }
            }
            Self::Cleanup => return delete_closed_issues(schema, rows),
            Self::Ranking(selection) => {
                for (address, values) in selection.select_issues(rows) {
                    let cells = [("id", values["title"]), ("owner", values["owner"])];
                    let values = cells.into_iter().chain([("body", Some(0))]).collect();
                    outputs.push(Output { table: "ranking", values, source: Some(*address) });
                }
            }
            Self::Summary => {
                for (title, members) in issues().into_group_map_by(|(_, it)| it["title"]) {
                    let votes = members.iter().map(|(_, values)| values["views"]).sum();
                    let values = [("id", title), ("votes", votes), ("body", Some(0))].into();
                    outputs.push(Output { table: "summary", values, source: None });
                }
            }
        }
        outputs
    }
}
