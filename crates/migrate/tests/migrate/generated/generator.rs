//! The state of the generator, and the choice of names.
//!
//! One seed gives the same statement in each [`Spelling`]. Every decision that affects the meaning
//! draws from `random`, in the same order for all spellings. All others draw from `style`.

use anabranch_table::ColumnType;
use rand::prelude::*;

/// The columns that `USING` and `NATURAL` join. They have these names in every spelling.
pub const SHARED_COLUMNS: [(&str, ColumnType); 3] =
    [("id", ColumnType::Integer), ("code", ColumnType::Text), ("stamp", ColumnType::Timestamp)];
/// The names of all other columns, and of all aliases, in [`Spelling::Colliding`].
const COLLIDING_NAMES: [&str; 12] =
    ["a", "b", "c", "d", "e", "f", "value", "path", "users", "issues", "labels", "column1"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spelling {
    /// No two columns or aliases have the same name, except the [`SHARED_COLUMNS`].
    Distinct,
    /// Columns of different types, aliases and tables share a few names.
    Colliding,
    /// For plain SQLite, with canonical literals in place of typed comparisons.
    Sqlite,
}

/// Whether the result of a statement can depend on the order in which rows are visited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum OrderDependence {
    None,
    /// A migration must refuse the statement unless its result is independent of the order.
    Possible,
    /// New rows may collide in a key. SQL leaves the survivor open, and a migration chooses one.
    Survivor,
}

#[derive(Clone, Debug)]
pub struct Column {
    pub name: String,
    pub column_type: ColumnType,
}

/// A table, view or common table, or a FROM item under its alias.
#[derive(Clone, Debug, Default)]
pub struct Relation {
    pub name: String,
    pub columns: Vec<Column>,
    /// The number of leading columns that form the primary key.
    pub key_length: usize,
    /// Columns that are never read, but can make a name ambiguous.
    pub unused_names: &'static [&'static str],
}

impl Relation {
    pub fn has_column(&self, name: &str) -> bool {
        self.columns.iter().any(|column| column.name == name) || self.unused_names.contains(&name)
    }
}

/// The names that one SELECT defines.
#[derive(Clone, Default)]
pub struct Scope {
    pub items: Vec<Relation>,
    /// The items that expressions may read. An ON clause cannot read later ones.
    pub readable: std::ops::Range<usize>,
    /// Columns that `USING` merged, and whose bare name is unambiguous.
    pub merged_columns: Vec<Column>,
    pub result_aliases: Vec<String>,
}

impl Scope {
    pub fn new(items: Vec<Relation>) -> Self {
        Self { readable: 0..items.len(), items, ..Self::default() }
    }
}

pub struct Generator {
    pub random: StdRng,
    pub style: StdRng,
    pub spelling: Spelling,
    pub tables: Vec<Relation>,
    /// The tables, views and common tables that a FROM clause may name.
    pub sources: Vec<Relation>,
    pub scopes: Vec<Scope>,
    /// The index of the outermost scope that expressions may read.
    pub first_readable_scope: usize,
    /// Whether the statement may leave an order open, or mix integers with equal reals.
    pub allows_ties: bool,
    pub order_dependence: OrderDependence,
    name_count: usize,
}

impl Generator {
    pub fn new(seed: u64, spelling: Spelling) -> Self {
        Self {
            random: StdRng::seed_from_u64(seed),
            style: StdRng::seed_from_u64(!seed),
            spelling,
            tables: Vec::new(),
            sources: Vec::new(),
            scopes: Vec::new(),
            first_readable_scope: 0,
            allows_ties: false,
            order_dependence: OrderDependence::None,
            name_count: 0,
        }
    }

    pub fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        items.choose(&mut self.random).unwrap().clone()
    }

    pub fn pick_index(&mut self, length: usize) -> usize {
        self.random.random_range(0..length)
    }

    pub fn draw_percent(&mut self, percent: u32) -> bool {
        self.random.random_ratio(percent, 100)
    }

    /// Returns one of several texts that have the same meaning.
    pub fn pick_synonym<T: Clone>(&mut self, synonyms: &[T]) -> T {
        synonyms.choose(&mut self.style).unwrap().clone()
    }

    /// Returns whether to generate a construct whose result may depend on row order.
    pub fn draw_tie(&mut self, percent: u32) -> bool {
        let is_drawn = self.allows_ties && self.draw_percent(percent);
        if is_drawn {
            self.order_dependence = self.order_dependence.max(OrderDependence::Possible);
        }
        is_drawn
    }

    /// Returns a name that `is_taken` does not reject.
    pub fn create_name(&mut self, prefix: &str, is_taken: impl Fn(&str) -> bool) -> String {
        self.name_count += 1;
        let free_names = COLLIDING_NAMES.into_iter().filter(|name| !is_taken(name));
        match free_names.choose(&mut self.style) {
            Some(name) if self.spelling == Spelling::Colliding => name.into(),
            _ => format!("{prefix}{}", self.name_count),
        }
    }

    /// Appends a column whose name differs from those of `columns`.
    pub fn append_column(&mut self, columns: &mut Vec<Column>, column_type: ColumnType) {
        let prefix = column_type.to_string()[..2].to_lowercase();
        let name = self.create_name(&prefix, |name| columns.iter().any(|it| it.name == name));
        columns.push(Column { name, column_type });
    }

    /// Returns the shortest reference to a column that is in scope, or sometimes a qualified one.
    pub fn format_column(&mut self, scope_index: usize, item_index: usize, name: &str) -> String {
        let count_definitions = |scope: &Scope| {
            scope.items.iter().filter(|item| item.has_column(name)).count()
                + scope.result_aliases.iter().filter(|alias| *alias == name).count()
        };
        let definition_count: usize =
            self.scopes[scope_index..].iter().map(count_definitions).sum();
        let name = match self.style.random_range(0..20) {
            0 => format!("\"{name}\""),
            1 => name.to_uppercase(),
            _ => name.to_owned(),
        };
        if definition_count == 1 && self.style.random_ratio(2, 3) {
            return name;
        }
        format!("{}.{name}", self.scopes[scope_index].items[item_index].name)
    }

    /// Returns a reference to a readable column of one scope, if it has one of `column_type`.
    pub fn pick_column_in(
        &mut self,
        scope_index: usize,
        column_type: ColumnType,
    ) -> Option<String> {
        let scope = &self.scopes[scope_index];
        let has_type = |column: &&Column| column.column_type == column_type;
        if let Some(merged) = scope.merged_columns.iter().find(has_type)
            && scope_index + 1 == self.scopes.len()
            && self.random.random()
        {
            return Some(merged.name.clone());
        }
        let candidates: Vec<_> = (scope.readable.clone())
            .flat_map(|index| {
                let columns = scope.items[index].columns.iter().filter(has_type);
                columns.map(move |column| (index, column.name.clone()))
            })
            .collect();
        let (item_index, name) = candidates.choose(&mut self.random)?;
        Some(self.format_column(scope_index, *item_index, name))
    }

    /// Returns a reference to a column, usually of the innermost scope.
    pub fn pick_column(&mut self, column_type: ColumnType) -> Option<String> {
        let innermost = self.scopes.len().checked_sub(1)?;
        let scope_index = match self.draw_percent(80) {
            true => innermost,
            false => self.random.random_range(self.first_readable_scope..=innermost),
        };
        self.pick_column_in(scope_index, column_type)
    }

    /// Runs `generate` without the enclosing scopes, so that it may hide their names.
    pub fn generate_uncorrelated<T>(&mut self, generate: impl FnOnce(&mut Self) -> T) -> T {
        let scopes = std::mem::take(&mut self.scopes);
        let first_readable_scope = std::mem::take(&mut self.first_readable_scope);
        let result = generate(self);
        (self.scopes, self.first_readable_scope) = (scopes, first_readable_scope);
        result
    }

    /// Runs `generate` so that it reads only the innermost scope.
    pub fn generate_local<T>(&mut self, generate: impl FnOnce(&mut Self) -> T) -> T {
        let previous = std::mem::replace(&mut self.first_readable_scope, self.scopes.len() - 1);
        let result = generate(self);
        self.first_readable_scope = previous;
        result
    }
}

pub fn join_list(items: impl IntoIterator<Item = String>) -> String {
    Vec::from_iter(items).join(", ")
}

pub fn join_names(columns: &[Column]) -> String {
    join_list(columns.iter().map(|column| column.name.clone()))
}

pub fn list_types(columns: &[Column]) -> Vec<ColumnType> {
    columns.iter().map(|column| column.column_type).collect()
}
