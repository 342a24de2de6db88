//! Generates random DML statements. Some violate constraints and are refused.

use anabranch_table::{ColumnType, Value};
use itertools::Itertools;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::chain::{VALUE_COUNT, list_integer_columns};
use crate::oracle::schema::{ColumnNumber, Rows, Schema, Table};

const KEY_COUNT: i64 = 5;

pub fn generate_value(
    random: &mut StdRng,
    table: &Table,
    column: ColumnNumber,
    rows: &Rows,
) -> Value {
    let (definition, parent) = (&table.columns[&column], table.find_parent(column));
    if definition.is_nullable && random.random_bool(0.15) {
        return Value::Null;
    }
    let ids = rows.iter().filter(|(name, _)| parent.is_none_or(|parent| name.0 == parent));
    let ids = ids.map(|(_, cells)| cells[&0].clone());
    match definition.column_type {
        _ if parent.is_some() => ids.choose(random).unwrap_or(Value::Null),
        ColumnType::Uuid => {
            let uuids = ids.filter(|id| matches!(id, Value::Uuid(_)));
            uuids.chain([Value::Uuid([7; 16])]).choose(random).unwrap()
        }
        _ => Value::Integer(
            random.random_range(0..if column == 0 { KEY_COUNT } else { VALUE_COUNT }),
        ),
    }
}

pub fn generate_statement(
    random: &mut StdRng,
    schema: &Schema,
    rows: &Rows,
    prefers_insert: bool,
) -> String {
    let (&number, table) = schema.iter().choose(random).unwrap();
    let name = &table.name;
    let row = rows.iter().filter(|(row, _)| row.0 == number).map(|(_, cells)| cells).choose(random);
    let column = table.list_value_columns().choose(random).copied();
    let (Some(row), Some(column), false) =
        (row, column, prefers_insert || random.random_bool(0.22))
    else {
        let columns =
            table.columns.keys().copied().skip(table.has_content_key.into()).collect_vec();
        let mut values = columns
            .iter()
            .map(|&column| generate_value(random, table, column, rows).to_sql_literal());
        return format!(
            "INSERT INTO {name} ({}) VALUES ({})",
            table.format_names(&columns),
            values.join(", ")
        );
    };
    let mut filtered_columns =
        if random.random_bool(0.12) { Vec::new() } else { table.key.clone() };
    if random.random_bool(if filtered_columns.is_empty() { 0.7 } else { 0.2 }) {
        filtered_columns.extend(table.list_value_columns().choose(random));
    }
    let format_term = |column: &ColumnNumber| {
        format!("{} IS {}", table.get_name(*column), row[column].to_sql_literal())
    };
    let filter = filtered_columns.iter().map(format_term).chain(["true".to_owned()]).join(" AND ");
    let column_name = table.get_name(column);
    let value = match random.random_range(0..10) {
        0 | 1 => return format!("DELETE FROM {name} WHERE {filter}"),
        2 | 3 if list_integer_columns(table).contains(&column) => format!("{column_name} + 1"),
        4 if !table.has_content_key => {
            let key = *table.key.choose(random).unwrap();
            let value = generate_value(random, table, key, rows).to_sql_literal();
            return format!("UPDATE {name} SET {} = {value} WHERE {filter}", table.get_name(key));
        }
        _ => generate_value(random, table, column, rows).to_sql_literal(),
    };
    format!("UPDATE {name} SET {column_name} = {value} WHERE {filter}")
}

/// Returns a query whose result does not depend on its plan.
pub fn generate_query(random: &mut StdRng, schema: &Schema, rows: &Rows) -> String {
    let [(table, column, condition), (other, other_column, other_condition)] =
        ["a", "b"].map(|alias| {
            let table = schema.values().choose(random).unwrap();
            let [selected, compared] =
                [(); 2].map(|()| *table.columns.keys().choose(random).unwrap());
            let operator = ["=", "=", "IS", "<", ">=", "IS NOT"].choose(random).unwrap();
            let operand = generate_value(random, table, compared, rows).to_sql_literal();
            let condition = format!("{alias}.{} {operator} {operand}", table.get_name(compared));
            (table, format!("{alias}.{}", table.get_name(selected)), condition)
        });
    let (name, other) = (&table.name, &other.name);
    let order = format!("ORDER BY 1 {}", ["ASC", "DESC"].choose(random).unwrap());
    match random.random_range(0..6) {
        0 => format!("SELECT count(*) FROM {name}"),
        1 => format!("SELECT {column} FROM {name} a {order} LIMIT 1"),
        2 => format!("SELECT {column} FROM {name} a WHERE {condition} {order} LIMIT 2"),
        3 => format!("SELECT EXISTS (SELECT * FROM {other} b WHERE {other_condition})"),
        4 => format!("SELECT count(*) FROM {name} a JOIN {other} b ON {column} = {other_column}"),
        _ => format!(
            "SELECT {column} FROM {name} a WHERE {condition} \
             AND NOT EXISTS (SELECT 1 FROM {other} b WHERE {other_column} = {column}) {order} LIMIT 1"
        ),
    }
}
