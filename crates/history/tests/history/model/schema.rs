//! The tables of the random histories. They are the user's input and contain no merge rule.

use std::collections::BTreeMap;

pub type Name = &'static str;
pub type Value = Option<i64>;
pub type Values = BTreeMap<Name, Value>;
pub type Rows = BTreeMap<Address, Values>;

/// The model's key of an `ON DUPLICATE KEEP` row is `content * ORDINAL_COUNT + ordinal`.
pub const ORDINAL_COUNT: i64 = 100;

/// A table and a primary key. The second value is `None` unless the key has two columns.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Address {
    pub table: Name,
    pub key: [Value; 2],
}

impl Address {
    pub fn new(table: Name, id: i64) -> Self {
        Self { table, key: [Some(id), None] }
    }
}

impl std::fmt::Debug for Address {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{}{:?}", self.table, Vec::from_iter(self.key.iter().flatten()))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    Sum,
    Max,
}

/// A reference with `ON UPDATE CASCADE`, and `ON DELETE CASCADE` or `SET NULL`.
#[derive(Clone, Copy, Debug)]
pub struct ForeignKey {
    pub column: Name,
    pub parent_table: Name,
    pub parent_column: Name,
    pub cascades_delete: bool,
}

impl ForeignKey {
    pub fn new(column: Name, parent_table: Name) -> Self {
        Self { column, parent_table, parent_column: "id", cascades_delete: true }
    }

    pub fn get_parent_key(&self, value: Value) -> ParentKey {
        (self.parent_table, self.parent_column, value)
    }
}

/// A value that a foreign key can refer to, with its table and column.
pub type ParentKey = (Name, Name, Value);

#[derive(Clone, Debug, Default)]
pub struct Table {
    pub name: Name,
    pub key: Vec<Name>,
    pub columns: Vec<Name>,
    pub rules: BTreeMap<Name, Rule>,
    pub unique: Vec<Name>,
    pub references: Vec<ForeignKey>,
    /// The columns with `CHECK (column >= 0)`.
    pub non_negative: Vec<Name>,
    /// The column from which `id` is derived, if it is a content key.
    pub content_column: Option<Name>,
    pub keeps_duplicates: bool,
    /// The number of migrations that have converted `id`.
    pub conversion_count: usize,
}

impl Table {
    /// Returns a table whose key is `id`.
    pub fn new(name: Name, columns: &[Name]) -> Self {
        Self { name, key: vec!["id"], columns: columns.to_vec(), ..Self::default() }
    }

    pub fn get_address(&self, values: &Values) -> Address {
        let key = [0, 1].map(|index| self.key.get(index).and_then(|column| values[column]));
        Address { table: self.name, key }
    }

    pub fn get_rule(&self, column: Name) -> Option<Rule> {
        self.rules.get(column).copied()
    }

    pub fn find_reference(&self, column: Name) -> Option<&ForeignKey> {
        self.references.iter().find(|reference| reference.column == column)
    }

    /// Returns the values of a row that a foreign key can refer to.
    pub fn list_parent_keys(&self, values: &Values) -> Vec<ParentKey> {
        let columns = self.key[..1].iter().chain(&self.unique);
        columns.map(|&column| (self.name, column, values[column])).collect()
    }

    /// Returns the `CREATE TABLE` statement. `schema` has the parent tables.
    pub fn format_definition(&self, schema: &Schema) -> String {
        let format_column = |&column: &Name| {
            let is_uuid = schema.find_key_table(self, column).is_some();
            let mut text = format!("{column} {}", if is_uuid { "UUID" } else { "INTEGER" });
            let reference = self.find_reference(column);
            if reference.is_none_or(|reference| reference.cascades_delete) {
                text += " NOT NULL";
            }
            if let Some(rule) = self.get_rule(column) {
                text += &format!(" MERGE {rule:?}");
            }
            if self.unique.contains(&column) {
                text += " UNIQUE";
            }
            if self.non_negative.contains(&column) {
                text += &format!(" CHECK ({column} >= 0)");
            }
            if let Some(ForeignKey { parent_table, parent_column, cascades_delete, .. }) = reference
            {
                let action = if *cascades_delete { "CASCADE" } else { "SET NULL" };
                text += &format!(" REFERENCES {parent_table} ({parent_column})");
                text += &format!(" ON UPDATE CASCADE ON DELETE {action}");
            }
            text
        };
        let key = match self.keeps_duplicates {
            true => "CONTENT KEY id ON DUPLICATE KEEP".to_owned(),
            false => format!("PRIMARY KEY ({})", self.key.join(", ")),
        };
        let columns = Vec::from_iter(self.columns.iter().map(format_column)).join(", ");
        format!("CREATE TABLE {} ({columns}, {key});\n", self.name)
    }
}

/// Parent tables precede their child tables.
#[derive(Clone, Debug, Default)]
pub struct Schema {
    pub tables: Vec<Table>,
}

impl Schema {
    /// Returns the schema of the first version.
    pub fn create_initial(keeps_duplicates: bool) -> Self {
        let issue_columns = ["id", "code", "title", "owner", "is_closed", "views", "priority"];
        let issue = Table {
            rules: [("views", Rule::Sum), ("priority", Rule::Max)].into(),
            unique: vec!["code"],
            non_negative: vec!["views"],
            ..Table::new("issue", &issue_columns)
        };
        let mention = ForeignKey {
            parent_column: "code",
            cascades_delete: false,
            ..ForeignKey::new("mentioned_code", "issue")
        };
        let comment = Table {
            rules: [("votes", Rule::Sum)].into(),
            references: vec![ForeignKey::new("issue_id", "issue"), mention],
            ..Table::new("comment", &["id", "issue_id", "mentioned_code", "body", "votes"])
        };
        let link = Table {
            key: vec!["issue_id", "comment_id"],
            references: vec![
                ForeignKey::new("issue_id", "issue"),
                ForeignKey::new("comment_id", "comment"),
            ],
            ..Table::new("link", &["issue_id", "comment_id", "label"])
        };
        let event = Table {
            content_column: keeps_duplicates.then_some("kind"),
            keeps_duplicates,
            ..Table::new("event", &["id", "kind"])
        };
        let note = Table {
            references: vec![ForeignKey::new("event_id", "event")],
            ..Table::new("note", &["id", "event_id", "body"])
        };
        Self { tables: vec![issue, comment, link, event, note] }
    }

    pub fn find_table(&self, name: &str) -> Option<&Table> {
        self.tables.iter().find(|table| table.name == name)
    }

    pub fn get_table(&self, name: &str) -> &Table {
        self.find_table(name).expect("the schema has the table")
    }

    pub fn get_table_mut(&mut self, name: Name) -> &mut Table {
        self.tables.iter_mut().find(|table| table.name == name).expect("the schema has the table")
    }

    /// Returns the table whose content key `column` of `table` holds, if any.
    pub fn find_key_table<'a>(&'a self, table: &'a Table, column: Name) -> Option<&'a Table> {
        match table.find_reference(column) {
            Some(it) => self.find_key_table(self.get_table(it.parent_table), it.parent_column),
            None => (column == "id" && table.content_column.is_some()).then_some(table),
        }
    }

    /// Returns whether a migration between `older` and this schema has converted the reference `column` of `table`.
    pub fn is_converted(&self, older: &Self, table: Name, column: Name) -> bool {
        self.get_table(table).find_reference(column).is_some_and(|it| {
            let get_count = |schema: &Self| {
                schema.find_table(it.parent_table).map(|parent| parent.conversion_count)
            };
            it.parent_column == "id" && get_count(self) != get_count(older)
        })
    }

    /// Maps each value that a foreign key can refer to to the row that has it.
    pub fn index_parents(&self, rows: &Rows) -> BTreeMap<ParentKey, Address> {
        let list_keys = |(&address, values): (&Address, &Values)| {
            let keys = self.get_table(address.table).list_parent_keys(values);
            keys.into_iter().map(move |key| (key, address))
        };
        rows.iter().flat_map(list_keys).collect()
    }
}
