//! Parses DDL. SQLite's grammar lacks content keys, merge rules and most of `ALTER TABLE`.

use anabranch_sql::{StatementError, Token, TokenKind, TokenReader, get_source_text};

use super::*;

type Result<T> = std::result::Result<T, StatementError>;

/// The phrases that end the type or the default of a column.
const COLUMN_CLAUSES: [&str; 17] = [
    ",",
    "CONSTRAINT",
    "PRIMARY KEY",
    "NOT NULL",
    "NULL",
    "UNIQUE",
    "CHECK",
    "DEFAULT",
    "COLLATE",
    "REFERENCES",
    "MERGE",
    "GENERATED",
    "AS",
    "AUTOINCREMENT",
    "AUTO_INCREMENT",
    "USING",
    "ON",
];
const TABLE_CONSTRAINTS: [&str; 6] =
    ["CONSTRAINT", "PRIMARY KEY", "CONTENT KEY", "UNIQUE", "CHECK", "FOREIGN KEY"];
const NO_AUTO_INCREMENT: &str =
    "auto-increment (clones would assign the same key; declare a CONTENT KEY)";

/// Parses one statement. `tokens` are a part of the tokens of `source`.
pub(crate) fn parse_ddl(source: &str, tokens: &[Token<'_>]) -> Result<Ddl> {
    let mut parser = Parser { source, reader: TokenReader::new(tokens) };
    let ddl = parser.parse_statement()?;
    parser.reader.expect_end()?;
    Ok(ddl)
}

struct Parser<'t, 'a> {
    source: &'a str,
    reader: TokenReader<'t, 'a>,
}

impl Parser<'_, '_> {
    /// Fails if one of `phrases`, which start the unsupported `feature`, is next.
    fn refuse(&self, phrases: &[&str], feature: &str) -> Result<()> {
        if self.reader.is_next(phrases) {
            Err(StatementError::Unsupported(feature.into()))
        } else {
            Ok(())
        }
    }

    /// Consumes one of the phrases in `choices` and returns its value.
    fn expect_choice<T: Copy>(&mut self, choices: &[(&str, T)]) -> Result<T> {
        let choice = choices.iter().find(|(phrase, _)| self.reader.accept(phrase));
        choice.map(|(_, value)| *value).ok_or_else(|| {
            let phrases: Vec<_> = choices.iter().map(|(phrase, _)| *phrase).collect();
            self.reader.create_error(&phrases.join(" or "))
        })
    }

    fn expect_object_name(&mut self) -> Result<String> {
        self.reader.accept("main .");
        self.reader.expect_identifier()
    }

    fn expect_text(&mut self, terminators: &[&str], expected: &str) -> Result<String> {
        match self.reader.take_until(terminators) {
            [] => Err(self.reader.create_error(expected)),
            tokens => Ok(get_source_text(self.source, tokens).to_owned()),
        }
    }

    fn expect_parenthesized_expression(&mut self) -> Result<String> {
        self.reader.expect("(")?;
        let text = self.expect_text(&[","], "an expression")?;
        self.reader.expect(")")?;
        Ok(text)
    }

    fn parse_statement(&mut self) -> Result<Ddl> {
        if self.reader.accept("ALTER TABLE") {
            let table = self.expect_object_name()?;
            let mut alterations = vec![self.parse_alteration()?];
            while self.reader.accept(",") {
                alterations.push(self.parse_alteration()?);
            }
            Ok(Ddl::AlterTable { table, alterations })
        } else if self.reader.accept("DROP") {
            use ObjectKind::{Index, Table, View};
            let kind = self.expect_choice(&[("TABLE", Table), ("INDEX", Index), ("VIEW", View)])?;
            let if_exists = self.reader.accept("IF EXISTS");
            Ok(Ddl::Drop { kind, if_exists, name: self.expect_object_name()? })
        } else if self.reader.accept("CREATE") {
            self.parse_create()
        } else {
            Err(self.reader.create_error("CREATE, ALTER TABLE, DROP, INSERT, UPDATE or DELETE"))
        }
    }

    fn parse_create(&mut self) -> Result<Ddl> {
        self.refuse(&["TRIGGER"], "CREATE TRIGGER")?;
        self.refuse(&["VIRTUAL"], "CREATE VIRTUAL TABLE")?;
        self.refuse(
            &["TEMP", "TEMPORARY"],
            "a temporary object (create an ordinary one and drop it)",
        )?;
        let is_local = self.reader.accept("LOCAL TABLE");
        if is_local || self.reader.accept("TABLE") {
            return self.parse_table(is_local).map(Ddl::CreateTable);
        }
        let is_unique = self.reader.accept("UNIQUE INDEX");
        if is_unique || self.reader.accept("INDEX") {
            let if_not_exists = self.reader.accept("IF NOT EXISTS");
            let name = self.expect_object_name()?;
            self.reader.expect("ON")?;
            let (table, columns) = (self.expect_object_name()?, self.parse_indexed_columns()?);
            self.refuse(&["WHERE"], "a partial index")?;
            return Ok(Ddl::CreateIndex(IndexDefinition {
                name,
                if_not_exists,
                table,
                columns,
                is_unique,
            }));
        }
        let replaces = self.reader.accept("OR REPLACE VIEW");
        if !replaces && !self.reader.accept("VIEW") {
            return Err(self
                .reader
                .create_error("TABLE, LOCAL TABLE, INDEX, UNIQUE INDEX or VIEW"));
        }
        let if_not_exists = self.reader.accept("IF NOT EXISTS");
        let name = self.expect_object_name()?;
        let column_names = self.reader.accept_identifier_list()?.unwrap_or_default();
        self.reader.expect("AS")?;
        let view = View { name, column_names, query: self.expect_text(&[], "a query")? };
        Ok(Ddl::CreateView { view, if_not_exists, replaces })
    }

    fn parse_table(&mut self, is_local: bool) -> Result<TableDefinition> {
        let if_not_exists = self.reader.accept("IF NOT EXISTS");
        let name = self.expect_object_name()?;
        self.refuse(&["AS"], "CREATE TABLE AS (declare the columns, then use INSERT ... SELECT)")?;
        let (mut columns, mut constraints) = (Vec::new(), Vec::new());
        self.reader.expect("(")?;
        loop {
            if self.reader.is_next(&TABLE_CONSTRAINTS) {
                constraints.push(self.parse_table_constraint()?);
            } else {
                columns.push(self.parse_column(&mut constraints)?);
            }
            if !self.reader.accept(",") {
                break;
            }
        }
        self.reader.expect(")")?;
        // Every table is strict and has no rowid.
        while self.reader.accept("STRICT") || self.reader.accept("WITHOUT ROWID") {
            self.reader.accept(",");
        }
        Ok(TableDefinition { name, if_not_exists, is_local, columns, constraints })
    }

    /// Parses the columns of an index. Indexes are scanned in both directions, so `DESC` is ignored.
    fn parse_indexed_columns(&mut self) -> Result<Vec<String>> {
        self.reader.expect("(")?;
        let mut columns = Vec::new();
        while columns.is_empty() || self.reader.accept(",") {
            columns.push(self.reader.expect_identifier()?);
            self.refuse(&["("], "an index on an expression")?;
            self.parse_collation()?;
            self.skip_sort_order();
        }
        self.reader.expect(")")?;
        Ok(columns)
    }

    fn skip_sort_order(&mut self) {
        if !self.reader.accept("ASC") {
            self.reader.accept("DESC");
        }
    }

    fn parse_collation(&mut self) -> Result<bool> {
        let is_binary = self.reader.accept("COLLATE BINARY");
        self.refuse(&["COLLATE"], "a column or index collation other than BINARY")?;
        Ok(is_binary)
    }

    fn parse_type(&mut self) -> Result<ColumnType> {
        self.refuse(&["SERIAL", "BIGSERIAL", "SMALLSERIAL"], NO_AUTO_INCREMENT)?;
        let tokens = self.reader.take_until(&COLUMN_CLAUSES);
        if tokens.is_empty() {
            return Err(self.reader.create_error("a column type"));
        }
        let words = tokens.iter().filter(|token| token.kind == TokenKind::Word);
        let name = words.map(|token| token.text).collect::<Vec<_>>().join(" ");
        ColumnType::from_sql_name(&name).ok_or_else(|| {
            let types = "INTEGER, REAL, TEXT, BLOB, BOOLEAN, TIMESTAMP, JSON or UUID";
            StatementError::Syntax(format!("unknown column type {name:.60}; expected {types}"))
        })
    }

    fn parse_default(&mut self) -> Result<Option<String>> {
        if self.reader.accept("NULL") {
            return Ok(None);
        }
        self.expect_text(&COLUMN_CLAUSES, "a default value").map(Some)
    }

    fn parse_merge_rule(&mut self) -> Result<MergeRule> {
        use MergeRule::{Latest, Max, Min, Sum};
        self.expect_choice(&[("MAX", Max), ("MIN", Min), ("SUM", Sum), ("LATEST", Latest)])
    }

    fn parse_constraint_name(&mut self) -> Result<Option<String>> {
        self.reader.accept("CONSTRAINT").then(|| self.reader.expect_identifier()).transpose()
    }

    /// Parses a column definition and appends its constraints to `constraints`.
    fn parse_column(&mut self, constraints: &mut Vec<Constraint>) -> Result<ColumnDefinition> {
        let (name, column_type) = (self.reader.expect_identifier()?, self.parse_type()?);
        let mut column = ColumnDefinition {
            name,
            column_type,
            is_nullable: true,
            default: None,
            merge_rule: None,
        };
        loop {
            self.refuse(&["AUTOINCREMENT", "AUTO_INCREMENT"], NO_AUTO_INCREMENT)?;
            self.refuse(&["GENERATED", "AS"], "a generated column (use a view)")?;
            self.refuse(&["ON CONFLICT"], "ON CONFLICT in a constraint")?;
            let name = self.parse_constraint_name()?;
            let columns = vec![column.name.clone()];
            let mut add_constraint =
                |kind| constraints.push(Constraint { name: name.clone(), kind });
            if self.reader.accept("PRIMARY KEY") {
                self.skip_sort_order();
                add_constraint(ConstraintKind::PrimaryKey(columns));
            } else if self.reader.accept("UNIQUE") {
                add_constraint(ConstraintKind::Unique(columns));
            } else if self.reader.accept("CHECK") {
                add_constraint(ConstraintKind::Check(self.expect_parenthesized_expression()?));
            } else if self.reader.is_next(&["REFERENCES"]) {
                add_constraint(self.parse_references(columns)?);
            } else if self.reader.accept("NOT NULL") {
                column.is_nullable = false;
            } else if self.reader.accept("DEFAULT") {
                column.default = self.parse_default()?;
            } else if self.reader.accept("MERGE") {
                column.merge_rule = Some(self.parse_merge_rule()?);
            } else if !self.reader.accept("NULL") && !self.parse_collation()? {
                return if name.is_some() {
                    Err(self.reader.create_error("a constraint"))
                } else {
                    Ok(column)
                };
            }
        }
    }

    fn parse_table_constraint(&mut self) -> Result<Constraint> {
        let name = self.parse_constraint_name()?;
        let kind = if self.reader.accept("PRIMARY KEY") {
            ConstraintKind::PrimaryKey(self.parse_indexed_columns()?)
        } else if self.reader.accept("CONTENT KEY") {
            ConstraintKind::ContentKey(self.parse_content_key()?)
        } else if self.reader.accept("UNIQUE") {
            ConstraintKind::Unique(self.parse_indexed_columns()?)
        } else if self.reader.accept("CHECK") {
            ConstraintKind::Check(self.expect_parenthesized_expression()?)
        } else if self.reader.accept("FOREIGN KEY") {
            let columns = self.reader.expect_identifier_list()?;
            self.parse_references(columns)?
        } else {
            return Err(self
                .reader
                .create_error("PRIMARY KEY, CONTENT KEY, UNIQUE, CHECK or FOREIGN KEY"));
        };
        Ok(Constraint { name, kind })
    }

    fn parse_references(&mut self, columns: Vec<String>) -> Result<ConstraintKind> {
        use ForeignKeyAction::{Cascade, NoAction, Restrict, SetDefault, SetNull};
        const ACTIONS: [(&str, ForeignKeyAction); 5] = [
            ("CASCADE", Cascade),
            ("SET NULL", SetNull),
            ("SET DEFAULT", SetDefault),
            ("RESTRICT", Restrict),
            ("NO ACTION", NoAction),
        ];
        self.reader.expect("REFERENCES")?;
        let (parent, parent_columns) =
            (self.expect_object_name()?, self.reader.accept_identifier_list()?);
        let (mut on_delete, mut on_update) = (NoAction, NoAction);
        loop {
            self.refuse(&["DEFERRABLE INITIALLY DEFERRED"], "a deferred foreign key")?;
            if self.reader.accept("ON DELETE") {
                on_delete = self.expect_choice(&ACTIONS)?;
            } else if self.reader.accept("ON UPDATE") {
                on_update = self.expect_choice(&ACTIONS)?;
            } else if !["NOT DEFERRABLE", "DEFERRABLE", "INITIALLY IMMEDIATE", "MATCH SIMPLE"]
                .iter()
                .any(|phrase| self.reader.accept(phrase))
            {
                let definition =
                    ForeignKeyDefinition { columns, parent, parent_columns, on_delete, on_update };
                return Ok(ConstraintKind::ForeignKey(definition));
            }
        }
    }

    fn parse_content_key(&mut self) -> Result<ContentKeyDefinition> {
        use DuplicateRule::{Collapse, Fail, Keep};
        let column = self.reader.expect_identifier()?;
        let sources =
            self.reader.accept("FROM").then(|| self.reader.expect_identifier_list()).transpose()?;
        let ordered_by = self
            .reader
            .accept("ORDERED BY")
            .then(|| self.reader.expect_identifier())
            .transpose()?;
        let mut on_duplicate = Fail;
        if self.reader.accept("ON DUPLICATE") {
            on_duplicate =
                self.expect_choice(&[("FAIL", Fail), ("COLLAPSE", Collapse), ("KEEP", Keep)])?;
        }
        Ok(ContentKeyDefinition { column, sources, ordered_by, on_duplicate })
    }

    fn parse_alteration(&mut self) -> Result<Alteration> {
        Ok(if self.reader.accept("ADD") {
            if self.reader.is_next(&TABLE_CONSTRAINTS) {
                return self.parse_table_constraint().map(Alteration::AddConstraint);
            }
            self.reader.accept("COLUMN");
            let (if_not_exists, mut constraints) =
                (self.reader.accept("IF NOT EXISTS"), Vec::new());
            Alteration::AddColumn {
                column: self.parse_column(&mut constraints)?,
                constraints,
                if_not_exists,
            }
        } else if self.reader.accept("DROP CONSTRAINT") {
            let if_exists = self.reader.accept("IF EXISTS");
            Alteration::DropConstraint { if_exists, name: self.reader.expect_identifier()? }
        } else if self.reader.accept("DROP") {
            self.refuse(&["PRIMARY KEY"], "DROP PRIMARY KEY (use SET PRIMARY KEY or REKEY)")?;
            self.reader.accept("COLUMN");
            let if_exists = self.reader.accept("IF EXISTS");
            Alteration::DropColumn { if_exists, column: self.reader.expect_identifier()? }
        } else if self.reader.accept("RENAME TO") {
            Alteration::RenameTable(self.reader.expect_identifier()?)
        } else if self.reader.accept("RENAME") {
            self.reader.accept("COLUMN");
            let column = self.reader.expect_identifier()?;
            self.reader.expect("TO")?;
            Alteration::RenameColumn { column, new_name: self.reader.expect_identifier()? }
        } else if self.reader.accept("SET PRIMARY KEY") {
            Alteration::SetPrimaryKey(self.parse_indexed_columns()?)
        } else if self.reader.accept("REKEY") {
            Alteration::Rekey(self.parse_content_key()?)
        } else if self.reader.accept("ALTER") {
            self.reader.accept("COLUMN");
            Alteration::AlterColumn {
                column: self.reader.expect_identifier()?,
                change: self.parse_column_change()?,
            }
        } else {
            return Err(self
                .reader
                .create_error("ADD, DROP, RENAME, ALTER COLUMN, SET PRIMARY KEY or REKEY"));
        })
    }

    fn parse_column_change(&mut self) -> Result<ColumnChange> {
        Ok(if self.reader.accept("TYPE") || self.reader.accept("SET DATA TYPE") {
            let column_type = self.parse_type()?;
            let using =
                self.reader.accept("USING").then(|| self.expect_text(&[","], "an expression"));
            ColumnChange::Type { column_type, using: using.transpose()? }
        } else if self.reader.accept("SET DEFAULT") {
            ColumnChange::Default(self.parse_default()?)
        } else if self.reader.accept("DROP DEFAULT") {
            ColumnChange::Default(None)
        } else if self.reader.accept("SET NOT NULL") {
            ColumnChange::Nullable(false)
        } else if self.reader.accept("DROP NOT NULL") {
            ColumnChange::Nullable(true)
        } else if self.reader.accept("DROP MERGE") {
            ColumnChange::Merge(None)
        } else if self.reader.accept("MERGE") || self.reader.accept("SET MERGE") {
            ColumnChange::Merge(Some(self.parse_merge_rule()?))
        } else {
            return Err(self
                .reader
                .create_error("TYPE, MERGE, or SET or DROP with DEFAULT or NOT NULL"));
        })
    }
}
