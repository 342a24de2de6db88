//! Reads the columns of an SQLite database, and decides the type of each.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_sql::tokenize;
use anabranch_table::ColumnType;
use rusqlite::Connection;

use super::format_scan;
use super::types::TypeSurvey;
use crate::Result;

pub(super) struct SourceColumn {
    pub name: String,
    pub is_not_null: bool,
    pub default: Option<String>,
    /// The position in the primary key from 1, or 0.
    pub key_position: u32,
    pub is_generated: bool,
    pub survey: TypeSurvey,
    pub column_type: ColumnType,
    /// Why `column_type` is not the declared type.
    pub type_reason: Option<String>,
}

/// Returns the columns of `table` after a scan of its rows. `dependents` has the description and
/// the source of each view and constraint that may use them.
pub(super) fn read_columns(
    connection: &Connection,
    table: &str,
    dependents: &[(String, &str)],
) -> Result<Vec<SourceColumn>> {
    const COLUMNS: &str =
        "SELECT name, type, \"notnull\", dflt_value, pk, hidden > 1 FROM pragma_table_xinfo(?)";
    let mut statement = connection.prepare(COLUMNS)?;
    let columns = statement.query_map([table], |row| {
        let (name, declared_type, is_not_null, default, key_position, is_generated): (
            _,
            String,
            _,
            Option<String>,
            _,
            _,
        ) = row.try_into()?;
        let survey = TypeSurvey::new(&declared_type, default.as_deref());
        let (column_type, type_reason) = survey.choose_type(None);
        Ok(SourceColumn {
            name,
            is_not_null,
            default,
            key_position,
            is_generated,
            survey,
            column_type,
            type_reason,
        })
    })?;
    let mut columns = columns.collect::<Result<Vec<_>, _>>()?;
    let mut scan = connection
        .prepare(&format_scan(table, columns.iter().map(|column| column.name.as_str())))?;
    let mut rows = scan.query([])?;
    while let Some(row) = rows.next()? {
        for (index, column) in columns.iter_mut().enumerate() {
            column.survey.add_value(row.get_ref(index)?);
        }
    }
    for SourceColumn { name, survey, column_type, type_reason, .. } in &mut columns {
        // A namesake in another table can only make this column keep its values as they are.
        let dependent = dependents.iter().find(|(_, source)| has_identifier(source, name));
        (*column_type, *type_reason) =
            survey.choose_type(dependent.map(|(description, _)| description.as_str()));
    }
    Ok(columns)
}

fn has_identifier(source: &str, name: &str) -> bool {
    let mut tokens = tokenize(source).unwrap_or_default().into_iter();
    tokens.any(|token| token.get_identifier().is_some_and(|it| it.eq_ignore_ascii_case(name)))
}

/// Gives the columns that foreign keys connect one type, if all their values allow that. A foreign
/// key needs it. The keys of `tables` are in lower case.
pub(super) fn match_foreign_key_types(
    connection: &Connection,
    tables: &mut BTreeMap<String, Vec<SourceColumn>>,
) -> Result<()> {
    const PAIRS: &str = r#"
        SELECT child.cid, lower(k."table"), parent.cid
        FROM pragma_foreign_key_list(?1) k, pragma_table_xinfo(?1) child, pragma_table_xinfo(k."table") parent
        WHERE child.name = k."from" COLLATE NOCASE
            AND k."table" COLLATE NOCASE IN (SELECT name FROM sqlite_schema WHERE rootpage > 0)
            AND coalesce(parent.name = k."to" COLLATE NOCASE, parent.pk = k.seq + 1)"#;
    let mut statement = connection.prepare(PAIRS)?;
    let mut groups: Vec<BTreeSet<(String, usize)>> = Vec::new();
    for child in tables.keys() {
        for pair in statement.query_map([child], |row| row.try_into())? {
            let (child_index, parent, parent_index): (u16, String, u16) = pair?;
            if tables.contains_key(&parent) {
                let pair = BTreeSet::from([
                    (child.clone(), child_index.into()),
                    (parent, parent_index.into()),
                ]);
                let connected = groups.extract_if(.., |group| !group.is_disjoint(&pair));
                let group = connected.flatten().chain(pair.clone()).collect();
                groups.push(group);
            }
        }
    }
    for group in groups {
        let columns = group.iter().map(|(table, index)| &tables[table][*index]);
        let shared_type = columns.clone().map(|column| column.column_type).find(|&candidate| {
            columns.clone().all(|column| {
                column.column_type == candidate || column.survey.allows_type(candidate)
            })
        });
        let Some(shared_type) = shared_type else { continue };
        for (table, index) in group {
            if let Some(column) = tables.get_mut(&table).map(|columns| &mut columns[index])
                && column.column_type != shared_type
            {
                column.column_type = shared_type;
                column.type_reason = Some("a foreign key connects it to such a column".into());
            }
        }
    }
    Ok(())
}
