//! The tables of `pg_catalog`, with the columns that describe Anabranch's objects or that tools read.

use anabranch_sql::ExtendedType::{Array, Vector};
use anabranch_sql::ExternalTable;
use anabranch_table::{ColumnType, ForeignKeyAction};
use itertools::Itertools;

use super::Identity;
use super::builder::CatalogSource;
use super::objects::RelationKind::{Index, Table, View};
use super::types::list_types;

/// These are PostgreSQL's own numbers.
const CATALOG_NAMESPACE_OID: i64 = 11;
const PUBLIC_NAMESPACE_OID: i64 = 2200;
const OWNER_OID: i64 = 10;
const HEAP_OID: i64 = 2;
const BTREE_OID: i64 = 403;
const RECORD_OID: i64 = 2249;
const UTF8_ENCODING: i64 = 6;

const NULL: Option<&str> = None;

/// The catalogs of what Anabranch lacks, each with its columns of integers, texts and booleans.
const EMPTY_TABLES: [(&str, &str, &str, &str); 11] = [
    ("pg_collation", "oid collnamespace", "collname", ""),
    ("pg_description", "objoid classoid objsubid", "description", ""),
    ("pg_enum", "oid enumtypid enumsortorder", "enumlabel", ""),
    ("pg_extension", "oid extnamespace", "extname extversion", "extrelocatable"),
    ("pg_inherits", "inhrelid inhparent inhseqno", "", ""),
    ("pg_language", "oid", "lanname", ""),
    ("pg_opclass", "oid", "opcname", "opcdefault"),
    ("pg_proc", "oid pronamespace prolang", "proname prosrc", ""),
    ("pg_range", "rngtypid rngsubtype rngmultitypid", "", ""),
    ("pg_sequence", "seqrelid seqstart seqincrement seqmin seqmax seqcache", "", "seqcycle"),
    ("pg_tablespace", "oid", "spcname", ""),
];

pub(super) fn define_tables(source: &CatalogSource) -> Vec<ExternalTable> {
    let tables = define_schema_tables(source).into_iter().chain(define_fixed_tables(source));
    tables.chain(define_empty_tables(source)).chain(define_summary_tables(source)).collect()
}

fn define_schema_tables(source: &CatalogSource) -> [ExternalTable; 5] {
    let classes = source
        .define_table("pg_class", |catalog| catalog.relations.clone())
        .add_column("oid", |relation| relation.oid)
        .add_column("relname", |relation| relation.name.clone())
        .add_column("relkind", |relation| match relation.kind {
            Table => "r",
            View => "v",
            Index => "i",
        })
        .add_column("relam", |relation| match relation.kind {
            Table => HEAP_OID,
            View => 0,
            Index => BTREE_OID,
        })
        .add_column("relnatts", |relation| relation.column_count)
        .add_column("relchecks", |relation| relation.check_count)
        .add_column("relhasindex", |relation| relation.kind == Table)
        // psql lists foreign keys only for a table that has triggers.
        .add_column("relhastriggers", |relation| relation.kind == Table)
        .add_constants("relnamespace", PUBLIC_NAMESPACE_OID)
        .add_constants("relowner", OWNER_OID)
        .add_constants("reloftype reltablespace reltoastrelid", 0)
        .add_constants("relhasrules relrowsecurity relforcerowsecurity relispartition", false)
        .add_constants("relhassubclass", false)
        .add_constants("relpersistence", "p")
        .add_constants("relreplident", "d")
        // Prisma reads the columns of relations that have a row type.
        .add_column("reltype", |relation| if relation.kind == Index { 0 } else { RECORD_OID })
        .add_constants("reloptions", NULL)
        .set_extended_type(Array(ColumnType::Text));
    let attributes = source
        .define_table("pg_attribute", |catalog| catalog.attributes.clone())
        .add_column("attrelid", |attribute| attribute.relation.oid)
        .add_column("attname", |attribute| attribute.name.clone())
        .add_column("attnum", |attribute| attribute.number)
        .add_column("atttypid", |attribute| i64::from(attribute.wire_type.oid))
        .add_column("attnotnull", |attribute| !attribute.is_nullable)
        .add_column("atthasdef", |attribute| attribute.default.is_some())
        .add_constants("atttypmod", -1)
        .add_constants("attcollation", 0)
        .add_constants("attisdropped", false)
        .add_constants("attidentity attgenerated", "");
    let defaults = source
        .define_table("pg_attrdef", |catalog| {
            catalog.attributes.iter().filter(|column| column.default.is_some()).cloned().collect()
        })
        .add_column("adrelid", |attribute| attribute.relation.oid)
        .add_column("adnum", |attribute| attribute.number)
        .add_column("adbin", |attribute| attribute.default.clone());
    let indexes = source
        .define_table("pg_index", |catalog| catalog.indexes.clone())
        .add_column("indexrelid", |index| index.relation.oid)
        .add_column("indrelid", |index| index.table.oid)
        .add_column("indnatts", |index| index.relation.column_count)
        .add_column("indnkeyatts", |index| index.relation.column_count)
        .add_column("indisprimary", |index| index.is_primary)
        .add_column("indisunique", |index| index.is_unique)
        .add_constants("indisvalid indimmediate", true)
        .add_constants("indisclustered indisexclusion indisreplident indnullsnotdistinct", false)
        .add_column("indkey", |index| index.column_numbers.iter().join(" "))
        .set_extended_type(Vector)
        .add_column("indoption", |index| index.column_numbers.iter().map(|_| 0).join(" "))
        .set_extended_type(Vector)
        .add_column("indclass", |index| index.column_numbers.iter().map(|_| 0).join(" "))
        .set_extended_type(Vector)
        .add_constants("indpred indexprs", NULL);
    let constraints = source
        .define_table("pg_constraint", |catalog| catalog.constraints.clone())
        .add_column("oid", |constraint| constraint.oid)
        .add_column("conname", |constraint| constraint.name.clone())
        .add_column("contype", |constraint| constraint.code)
        .add_column("conrelid", |constraint| constraint.table.oid)
        .add_column("conindid", |constraint| constraint.index_oid)
        .add_column("confrelid", |constraint| constraint.parent_oid)
        .add_column("conkey", |constraint| format_numbers(&constraint.column_numbers))
        .set_extended_type(Array(ColumnType::Integer))
        .add_column("confkey", |constraint| format_numbers(&constraint.parent_column_numbers))
        .set_extended_type(Array(ColumnType::Integer))
        .add_column("confupdtype", |constraint| get_action_code(constraint.on_update))
        .add_column("confdeltype", |constraint| get_action_code(constraint.on_delete))
        .add_constants("connamespace", PUBLIC_NAMESPACE_OID)
        .add_constants("conparentid", 0)
        .add_constants("condeferrable condeferred", false);
    [classes.build(), attributes.build(), defaults.build(), indexes.build(), constraints.build()]
}

fn get_action_code(action: Option<ForeignKeyAction>) -> &'static str {
    match action {
        None => " ",
        Some(ForeignKeyAction::NoAction) => "a",
        Some(ForeignKeyAction::Restrict) => "r",
        Some(ForeignKeyAction::Cascade) => "c",
        Some(ForeignKeyAction::SetNull) => "n",
        Some(ForeignKeyAction::SetDefault) => "d",
    }
}

fn format_numbers(numbers: &[i64]) -> Option<String> {
    (!numbers.is_empty()).then(|| format!("{{{}}}", numbers.iter().join(",")))
}

fn define_empty_tables(source: &CatalogSource) -> [ExternalTable; EMPTY_TABLES.len()] {
    EMPTY_TABLES.map(|(name, integers, texts, booleans)| {
        let table = source.define_table(name, |_| Vec::<()>::new());
        table
            .add_constants(integers, 0)
            .add_constants(texts, NULL)
            .add_constants(booleans, false)
            .build()
    })
}

fn define_fixed_tables(source: &CatalogSource) -> [ExternalTable; 4] {
    let Identity { database, .. } = source.get_identity();
    let namespaces = source
        .define_table("pg_namespace", |_| {
            vec![(CATALOG_NAMESPACE_OID, "pg_catalog"), (PUBLIC_NAMESPACE_OID, "public")]
        })
        .add_column("oid", |(oid, _)| *oid)
        .add_column("nspname", |(_, name)| *name)
        .add_constants("nspowner", OWNER_OID);
    let access_methods = source
        .define_table("pg_am", |_| vec![(HEAP_OID, "heap"), (BTREE_OID, "btree")])
        .add_column("oid", |(oid, _)| *oid)
        .add_column("amname", |(_, name)| *name);
    let types = source
        .define_table("pg_type", |_| list_types().collect())
        .add_column("oid", |listed| listed.oid)
        .add_column("typname", |listed| listed.name.clone())
        .add_column("typlen", |listed| listed.length)
        .add_column("typarray", |listed| listed.array_oid)
        .add_column("typelem", |listed| listed.element_oid)
        .add_column("typinput", |listed| {
            if listed.element_oid == 0 { format!("{}in", listed.name) } else { "array_in".into() }
        })
        .add_constants("typnamespace", CATALOG_NAMESPACE_OID)
        .add_constants("typtype", "b")
        .add_constants("typdelim", ",")
        .add_constants("typnotnull", false)
        .add_constants("typdefault", NULL)
        .add_constants("typtypmod", -1)
        .add_constants("typbasetype typrelid typcollation", 0);
    let databases = source
        .define_table("pg_database", |_| vec![()])
        .add_constants("oid", 1)
        .add_constants("datname", database.clone())
        .add_constants("datdba", OWNER_OID)
        .add_constants("encoding", UTF8_ENCODING)
        .add_constants("datcollate datctype", "C")
        .add_constants("datlocprovider", "c")
        .add_constants("datallowconn", true)
        .add_constants("datistemplate", false)
        .add_constants("daticulocale datacl", NULL)
        .set_extended_type(Array(ColumnType::Text));
    [namespaces.build(), access_methods.build(), types.build(), databases.build()]
}

fn define_summary_tables(source: &CatalogSource) -> [ExternalTable; 3] {
    let tables = source
        .define_table("pg_tables", |catalog| catalog.list_relations(&[Table]))
        .add_constants("schemaname", "public")
        .add_column("tablename", |table| table.name.clone());
    let views = source
        .define_table("pg_views", |catalog| catalog.list_relations(&[View]))
        .add_constants("schemaname", "public")
        .add_column("viewname", |view| view.name.clone())
        .add_column("definition", |view| view.definition.clone());
    let indexes = source
        .define_table("pg_indexes", |catalog| catalog.indexes.clone())
        .add_constants("schemaname", "public")
        .add_column("tablename", |index| index.table.name.clone())
        .add_column("indexname", |index| index.relation.name.clone())
        .add_column("indexdef", |index| index.definition.clone());
    [tables.build(), views.build(), indexes.build()]
}
