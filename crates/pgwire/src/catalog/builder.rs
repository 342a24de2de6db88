//! Defines a catalog table as a list of objects and one function for each column.

use std::sync::Arc;

use anabranch_sql::{ExtendedType, ExternalTable};
use anabranch_table::{ColumnType, Snapshot, Value};
use parking_lot::Mutex;

use super::Identity;
use super::objects::Catalog;

/// Supplies the catalog of a snapshot, and keeps the last one.
#[derive(Clone)]
pub(super) struct CatalogSource {
    identity: Identity,
    cached: Arc<Mutex<Option<Arc<Catalog>>>>,
}

impl CatalogSource {
    pub fn new(identity: Identity) -> Self {
        Self { identity, cached: Arc::default() }
    }

    pub fn get_identity(&self) -> &Identity {
        &self.identity
    }

    pub fn get_catalog(&self, snapshot: &Snapshot) -> Arc<Catalog> {
        let mut cached = self.cached.lock();
        cached.take_if(|catalog| catalog.chain_hash != snapshot.schema.chain_hash);
        Arc::clone(cached.get_or_insert_with(|| Arc::new(Catalog::new(&snapshot.schema))))
    }

    /// Starts a table that has one row for each object that `list` returns.
    pub fn define_table<T>(&self, name: &str, list: fn(&Catalog) -> Vec<T>) -> TableBuilder<T> {
        let (source, name) = (self.clone(), name.to_owned());
        TableBuilder {
            source,
            name,
            list,
            columns: Vec::new(),
            extended_columns: Vec::new(),
            readers: Vec::new(),
        }
    }
}

/// A Rust type whose values fill a column.
pub(super) trait Cell: Into<Value> + Clone + Send + Sync + 'static {
    const TYPE: ColumnType;
}

impl Cell for i64 {
    const TYPE: ColumnType = ColumnType::Integer;
}

impl Cell for bool {
    const TYPE: ColumnType = ColumnType::Boolean;
}

impl Cell for String {
    const TYPE: ColumnType = ColumnType::Text;
}

impl Cell for &'static str {
    const TYPE: ColumnType = ColumnType::Text;
}

impl<T: Cell> Cell for Option<T> {
    const TYPE: ColumnType = T::TYPE;
}

type CellReader<T> = Box<dyn Fn(&T) -> Value + Send + Sync>;

pub(super) struct TableBuilder<T> {
    source: CatalogSource,
    name: String,
    list: fn(&Catalog) -> Vec<T>,
    columns: Vec<(String, ColumnType)>,
    extended_columns: Vec<(usize, ExtendedType)>,
    readers: Vec<CellReader<T>>,
}

impl<T: 'static> TableBuilder<T> {
    pub fn add_column<C: Cell>(
        mut self,
        name: &str,
        read: impl Fn(&T) -> C + Send + Sync + 'static,
    ) -> Self {
        self.columns.push((name.to_owned(), C::TYPE));
        self.readers.push(Box::new(move |object| read(object).into()));
        self
    }

    /// Gives the last column, which has its text, the type of an array.
    pub fn set_extended_type(mut self, extended_type: ExtendedType) -> Self {
        self.extended_columns.push((self.columns.len() - 1, extended_type));
        self
    }

    /// Adds columns that have `value` in every row. Spaces separate the `names`.
    pub fn add_constants(self, names: &str, value: impl Cell) -> Self {
        names.split_whitespace().fold(self, |builder, name| {
            let value = value.clone();
            builder.add_column(name, move |_| value.clone())
        })
    }

    pub fn build(self) -> ExternalTable {
        let Self { source, name, list, columns, extended_columns, readers } = self;
        let read = Arc::new(move |snapshot: &Snapshot, _: &[Value], _| {
            let create_row = |object: T| Ok(readers.iter().map(|read| read(&object)).collect());
            let objects = list(&source.get_catalog(snapshot));
            let rows: Vec<_> = objects.into_iter().map(create_row).collect();
            Ok(Box::new(rows.into_iter()) as anabranch_sql::ExternalRows)
        });
        ExternalTable {
            name,
            columns,
            extended_columns,
            parameters: Vec::new(),
            read,
            list_reads: None,
        }
    }
}
