//! The tables of `information_schema`.

use anabranch_sql::ExternalTable;
use anabranch_table::ColumnType;

use super::builder::CatalogSource;
use super::objects::RelationKind::{Index, Table, View};
use super::objects::{Catalog, Constraint};

pub(super) fn define_tables(source: &CatalogSource) -> [ExternalTable; 7] {
    let database = &source.get_identity().database;
    let schemata = source
        .define_table("information_schema.schemata", |_| vec!["pg_catalog", "public"])
        .add_constants("catalog_name", database.clone())
        .add_column("schema_name", |name| *name);
    let tables = source
        .define_table("information_schema.tables", |catalog| catalog.list_relations(&[Table, View]))
        .add_constants("table_catalog", database.clone())
        .add_constants("table_schema", "public")
        .add_column("table_name", |relation| relation.name.clone())
        .add_column(
            "table_type",
            |relation| if relation.kind == View { "VIEW" } else { "BASE TABLE" },
        );
    let views = source
        .define_table("information_schema.views", |catalog| catalog.list_relations(&[View]))
        .add_constants("table_catalog", database.clone())
        .add_constants("table_schema", "public")
        .add_column("table_name", |view| view.name.clone())
        .add_column("view_definition", |view| view.definition.clone());
    let columns = source
        .define_table("information_schema.columns", |catalog| {
            let attributes = catalog.attributes.iter();
            attributes.filter(|attribute| attribute.relation.kind != Index).cloned().collect()
        })
        .add_constants("table_catalog", database.clone())
        .add_constants("table_schema", "public")
        .add_column("table_name", |column| column.relation.name.clone())
        .add_column("column_name", |column| column.name.clone())
        .add_column("ordinal_position", |column| column.number)
        .add_column("column_default", |column| column.default.clone())
        .add_column("is_nullable", |column| if column.is_nullable { "YES" } else { "NO" })
        .add_column("data_type", |column| column.wire_type.sql_name)
        .add_column("udt_name", |column| column.wire_type.name)
        .add_constants("udt_schema", "pg_catalog")
        .add_constants("character_maximum_length", None::<i64>)
        .add_column("numeric_precision", |column| get_bit_count(column.wire_type.column_type))
        .add_column("numeric_precision_radix", |column| {
            get_bit_count(column.wire_type.column_type).map(|_| 2)
        })
        .add_column("numeric_scale", |column| {
            (column.wire_type.column_type == ColumnType::Integer).then_some(0)
        })
        .add_column("datetime_precision", |column| {
            (column.wire_type.column_type == ColumnType::Timestamp).then_some(6)
        })
        .add_constants("is_identity", "NO");
    let constraints = source
        .define_table("information_schema.table_constraints", |catalog| catalog.constraints.clone())
        .add_constants("constraint_catalog table_catalog", database.clone())
        .add_constants("constraint_schema table_schema", "public")
        .add_column("constraint_name", |constraint| constraint.name.clone())
        .add_column("table_name", |constraint| constraint.table.name.clone())
        .add_column("constraint_type", |constraint| constraint.keywords);
    let key_columns = source
        .define_table("information_schema.key_column_usage", list_key_columns)
        .add_constants("constraint_catalog table_catalog", database.clone())
        .add_constants("constraint_schema table_schema", "public")
        .add_column("constraint_name", |(constraint, _)| constraint.name.clone())
        .add_column("table_name", |(constraint, _)| constraint.table.name.clone())
        .add_column("column_name", |(constraint, index)| constraint.column_names[*index].clone())
        .add_column("ordinal_position", |(_, index)| *index as i64 + 1);
    let sequences = source
        .define_table("information_schema.sequences", |_| Vec::<()>::new())
        .add_constants("sequence_schema sequence_name cycle_option", "")
        .add_constants("start_value minimum_value maximum_value increment", "");
    [
        sequences.build(),
        schemata.build(),
        tables.build(),
        views.build(),
        columns.build(),
        constraints.build(),
        key_columns.build(),
    ]
}

/// Returns the binary precision of a numeric type.
fn get_bit_count(column_type: ColumnType) -> Option<i64> {
    match column_type {
        ColumnType::Integer => Some(i64::BITS.into()),
        ColumnType::Real => Some(f64::MANTISSA_DIGITS.into()),
        _ => None,
    }
}

/// Returns each constraint once for each index into its columns.
fn list_key_columns(catalog: &Catalog) -> Vec<(Constraint, usize)> {
    let constraints = catalog.constraints.iter();
    constraints
        .flat_map(|key| (0..key.column_names.len()).map(|index| (key.clone(), index)))
        .collect()
}
