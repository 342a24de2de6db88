//! PostgreSQL's functions that describe the session and the catalog.

use std::sync::Arc;

use anabranch_sql::{ExternalFunction, SqlError};
use anabranch_table::Value;

use super::Identity;
use super::builder::CatalogSource;
use super::objects::{Catalog, format_name};
use super::types::list_types;
use crate::settings::{SERVER_VERSION, get_fixed_value};

/// Receives the first argument, and the second or NULL. Further ones only ask for pretty printing.
type CatalogFunction = fn(&Catalog, &Value, &Value) -> Result<Value, SqlError>;

/// The catalogs by whose OIDs tools look up comments.
const CATALOG_OIDS: [(&str, i64); 2] = [("pg_class", 1259), ("pg_constraint", 2606)];

const CATALOG_FUNCTIONS: [(&str, CatalogFunction); 16] = [
    ("format_type", format_type),
    ("regtype", |catalog, value, other| match value {
        Value::Text(name) => find_type_oid(name)
            .map(Value::from)
            .ok_or_else(|| SqlError::Unsupported(format!("the type {name}"))),
        oid => format_type(catalog, oid, other),
    }),
    ("to_regtype", |_, name, _| Ok(find_type_oid(&name.to_string()).into())),
    ("regclass", convert_regclass),
    ("regproc", |_, name, _| Ok(name.clone())),
    ("to_regclass", |catalog, name, _| {
        Ok(find_oid(catalog, name).map(|_| name.to_string()).into())
    }),
    ("pg_get_expr", |_, expression, _| Ok(expression.clone())),
    ("pg_partition_ancestors", |_, oid, _| Ok(parse_oid(oid).into())),
    ("pg_get_indexdef", format_index),
    ("pg_get_constraintdef", |catalog, oid, _| {
        let constraint = catalog.constraints.iter().find(|found| Some(found.oid) == parse_oid(oid));
        Ok(constraint.map(|constraint| constraint.definition.clone()).into())
    }),
    ("pg_get_viewdef", |catalog, view, _| {
        let oid = find_oid(catalog, view);
        let view = catalog.relations.iter().find(|relation| Some(relation.oid) == oid);
        Ok(view.and_then(|view| view.definition.clone()).into())
    }),
    ("pg_table_is_visible", |catalog, oid, _| Ok(find_oid(catalog, oid).is_some().into())),
    ("quote_ident", |_, name, _| {
        Ok((!name.is_null()).then(|| format_name(&name.to_string())).into())
    }),
    ("has_schema_privilege", |_, _, _| Ok(true.into())),
    ("current_setting", |_, name, _| Ok(get_fixed_value(&name.to_string(), None)?.into())),
    ("set_config", |_, name, value| {
        Ok(get_fixed_value(&name.to_string(), Some(&value.to_string()))?.into())
    }),
];

pub(super) fn define_functions(source: &CatalogSource) -> Vec<ExternalFunction> {
    let Identity { user, database, process_id } = source.get_identity();
    let version = format!("PostgreSQL {SERVER_VERSION} (Anabranch {})", env!("CARGO_PKG_VERSION"));
    let constants: [(&[&str], Value); 8] = [
        (&["version"], version.into()),
        (&["current_user", "session_user", "pg_get_userbyid"], user.as_str().into()),
        (&["current_database", "current_catalog"], database.as_str().into()),
        (&["current_schema"], "public".into()),
        (&["pg_backend_pid"], (*process_id).into()),
        (&["pg_encoding_to_char"], "UTF8".into()),
        (&["pg_type_is_visible", "pg_collation_is_visible"], true.into()),
        (
            &[
                "pg_get_serial_sequence",
                "pg_get_functiondef",
                "obj_description",
                "col_description",
                "pg_advisory_unlock_all",
            ],
            Value::Null,
        ),
    ];
    let mut functions = Vec::new();
    for (names, value) in constants {
        functions.extend(names.iter().map(|&name| {
            let value = value.clone();
            let body = Arc::new(move |_: &_, _: &_| Ok(value.clone()));
            ExternalFunction { name: name.to_owned(), argument_count: None, body }
        }));
    }
    for (name, function) in CATALOG_FUNCTIONS {
        let source = source.clone();
        let body = Arc::new(move |snapshot: &_, arguments: &[Value]| {
            let [first, second] = [0, 1].map(|index| arguments.get(index).unwrap_or(&Value::Null));
            function(&source.get_catalog(snapshot), first, second)
        });
        functions.push(ExternalFunction { name: name.to_owned(), argument_count: None, body });
    }
    functions
}

fn parse_oid(value: &Value) -> Option<i64> {
    value.to_string().parse().ok()
}

/// Returns the OID of the relation that `value` names or numbers.
fn find_oid(catalog: &Catalog, value: &Value) -> Option<i64> {
    let (oid, text) = (parse_oid(value), value.to_string());
    let name = text.strip_prefix("public.").unwrap_or(&text).trim_matches('"');
    let mut relations = catalog.relations.iter();
    let found =
        relations.find(|found| Some(found.oid) == oid || found.name.eq_ignore_ascii_case(name));
    found.map(|relation| relation.oid)
}

/// A `regclass` is both a number and a name. An OID is cast in order to print its name, and a
/// string in order to compare its OID, so each converts to the other.
fn convert_regclass(catalog: &Catalog, value: &Value, _: &Value) -> Result<Value, SqlError> {
    match value {
        Value::Null => Ok(Value::Null),
        Value::Integer(oid) => {
            let relation = catalog.relations.iter().find(|relation| relation.oid == *oid);
            Ok(relation.map_or("-", |relation| &relation.name).into())
        }
        name if let Some((_, oid)) = CATALOG_OIDS.iter().find(|(catalog, _)| {
            name.to_string().trim_start_matches("pg_catalog.") == *catalog
        }) =>
        {
            Ok((*oid).into())
        }
        name => {
            find_oid(catalog, name).map(Value::from).ok_or(SqlError::UnknownTable(name.to_string()))
        }
    }
}

fn format_type(_: &Catalog, oid: &Value, _: &Value) -> Result<Value, SqlError> {
    let oid = parse_oid(oid);
    Ok(list_types().find(|listed| Some(listed.oid) == oid).map(|listed| listed.sql_name).into())
}

fn find_type_oid(name: &str) -> Option<i64> {
    let name = name.trim_start_matches("pg_catalog.").trim_matches('"').to_ascii_lowercase();
    list_types()
        .find(|listed| listed.name == name || listed.sql_name == name)
        .map(|listed| listed.oid)
}

/// Returns the definition of an index, or the name of its column `number` if that is positive.
fn format_index(catalog: &Catalog, oid: &Value, number: &Value) -> Result<Value, SqlError> {
    let oid = parse_oid(oid);
    if let Value::Integer(number @ 1..) = number {
        let mut columns = catalog.attributes.iter().filter(|found| Some(found.relation.oid) == oid);
        return Ok(columns.find(|column| column.number == *number).map(|c| c.name.clone()).into());
    }
    let index = catalog.indexes.iter().find(|index| Some(index.relation.oid) == oid);
    Ok(index.map(|index| index.definition.clone()).into())
}
