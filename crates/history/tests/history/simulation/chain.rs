//! Generates random schemas and migration chains.

use anabranch_migrate::Plan;
use anabranch_table::{ColumnType, DuplicateRule, MergeRule, Value};
use itertools::Itertools;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::fixture::create_file;
use crate::oracle::Oracle;
use crate::oracle::migration::Migrated;
use crate::oracle::schema::{
    Column, ColumnNumber, Constraint, Table, TableNumber, list_references,
};
use crate::oracle::step::{Condition, Expression, Step};

/// Generated cells are below this value, so that equal values are common.
pub const VALUE_COUNT: i64 = 3;

/// Returns an oracle without commits, and the text of each of its migrations.
pub fn generate_chain(random: &mut StdRng) -> (Oracle, Vec<String>) {
    loop {
        let (oracle, texts) = generate_candidate(random);
        if !has_dependent_key(&texts) {
            return (oracle, texts);
        }
    }
}

/// Returns whether a key depends on other rows, so that no late commit passes through its migration.
fn has_dependent_key(texts: &[String]) -> bool {
    let mut schema = Default::default();
    (1..).zip(texts).any(|(version, text)| {
        let plan = Plan::compile_applied(&schema, &create_file(version, text)).unwrap();
        schema = plan.schema().clone();
        plan.is_refused()
    })
}

fn generate_candidate(random: &mut StdRng) -> (Oracle, Vec<String>) {
    let version_count = *[1, 2, 2, 3, 3, 3, 3, 4, 4].choose(random).unwrap();
    let mut generator = Generator {
        random,
        state: Migrated::default(),
        steps: Vec::new(),
        text: String::new(),
        last_number: 0,
    };
    let (mut oracle, mut texts) = (Oracle::default(), Vec::new());
    oracle.schemas.push(Default::default());
    for version in 1..=version_count {
        if version == 1 {
            (0..generator.random.random_range(1..=2)).for_each(|_| generator.create_table());
        } else {
            let step_count = generator.random.random_range(1..=3);
            while generator.steps.len() < step_count {
                generator.generate_steps();
            }
        }
        oracle.migrations.push(std::mem::take(&mut generator.steps));
        oracle.schemas.push(generator.state.schema.clone());
        texts.push(std::mem::take(&mut generator.text));
    }
    (oracle, texts)
}

struct Generator<'a> {
    random: &'a mut StdRng,
    state: Migrated,
    steps: Vec<(TableNumber, Step)>,
    text: String,
    last_number: usize,
}

impl Generator<'_> {
    fn add_step(&mut self, table: TableNumber, step: Step) {
        self.text += &format!("{};\n", step.format_sql(table, &self.state.schema));
        self.state.apply_step(table, &step).unwrap();
        self.steps.push((table, step));
    }

    fn allocate_number(&mut self) -> usize {
        self.last_number += 1;
        self.last_number
    }

    fn choose<T: Clone>(&mut self, items: &[T]) -> Option<T> {
        items.choose(self.random).cloned()
    }

    fn generate_rule(&mut self) -> Option<MergeRule> {
        use MergeRule::{Latest, Max, Min, Sum};
        self.choose(&[None, None, None, Some(Max), Some(Min), Some(Sum), Some(Latest)]).flatten()
    }

    fn generate_column(&mut self) -> (ColumnNumber, Column) {
        let (number, rule) = (self.allocate_number(), self.generate_rule());
        let is_nullable = rule != Some(MergeRule::Sum) && self.random.random_bool(0.5);
        (number, Column::new(format!("c{number}"), rule, is_nullable))
    }

    fn generate_constraint(&mut self, table: &Table) -> Option<Constraint> {
        let columns = list_integer_columns(table);
        let (left, right) = (self.choose(&columns)?, self.choose(&columns)?);
        self.choose(&[Constraint::Unique(left), Constraint::Check(left, right, VALUE_COUNT)])
    }

    /// Returns an empty table whose key is an integer.
    fn generate_table(&mut self) -> (TableNumber, Table) {
        let (number, columns) =
            (self.allocate_number(), [(0, Column::new("id".into(), None, false))].into());
        (number, Table { name: format!("t{number}"), columns, key: vec![0], ..Table::default() })
    }

    fn create_table(&mut self) {
        let (number, mut table) = self.generate_table();
        for _ in 0..self.random.random_range(1..=3) {
            table.columns.extend([self.generate_column()]);
        }
        if self.random.random_bool(0.25) {
            table.constraints.extend(self.generate_constraint(&table));
        }
        if let Some(&parent) = self.state.schema.keys().next() {
            let (column, cascades) = (self.allocate_number(), self.random.random_bool(0.6));
            table.columns.insert(column, Column::new(format!("c{column}"), None, true));
            if self.random.random_bool(0.6) {
                table.constraints.push(Constraint::ForeignKey { column, parent, cascades });
            }
        }
        self.add_step(number, Step::CreateTable(table));
    }

    fn generate_expression(&mut self, number: TableNumber) -> Option<Expression> {
        let schema = self.state.schema.clone();
        let table = &schema[&number];
        let (left, right) = (
            self.choose(&list_integer_columns(table))?,
            self.choose(&list_integer_columns(table))?,
        );
        let mut options =
            vec![Expression::Column(left), Expression::Column(right), Expression::Sum(left, right)];
        let list_references = |from: &Table, to: &Table| {
            let columns = from.list_value_columns().into_iter();
            columns
                .filter(|c| from.columns[c].column_type == to.columns[&0].column_type)
                .collect_vec()
        };
        for (&other, definition) in schema.iter().filter(|(other, _)| **other != number) {
            let Some(column) = self.choose(&list_integer_columns(definition)) else { continue };
            if let Some(&reference) =
                list_references(table, definition).last().filter(|_| definition.key == [0])
            {
                options.extend([Expression::Lookup { reference, other, column }; 2]);
            }
            if let Some(&reference) = list_references(definition, table).last() {
                options.extend([
                    Expression::Count { other, reference },
                    Expression::Maximum { other, reference, column },
                ]);
            }
            options.extend(self.random.random_bool(0.4).then_some(Expression::Total { other }));
        }
        self.choose(&options)
    }

    fn generate_condition(&mut self, number: TableNumber) -> Condition {
        Some((self.generate_expression(number)?, self.random.random_range(0..VALUE_COUNT)))
    }

    /// Adds the steps of one random change, or returns `None` if it does not fit the chosen table.
    fn generate_steps(&mut self) -> Option<()> {
        let number = self.choose(&self.state.schema.keys().copied().collect_vec())?;
        let table = self.state.schema[&number].clone();
        let is_parent = !list_references(&self.state.schema, number).is_empty();
        let column = self.choose(&list_integer_columns(&table));
        let is_nullable = column.is_none_or(|column| table.columns[&column].is_nullable);
        let step = match self.random.random_range(0..24) {
            0 if !is_parent && self.state.schema.len() > 1 => Step::DropTable,
            1 => Step::RenameTable(format!("t{}", self.allocate_number())),
            2 => Step::RenameColumn(column?, format!("c{}", self.allocate_number())),
            3 if !table.has_content_key && list_integer_columns(&table).len() > 1 => {
                Step::DropColumn(column?)
            }
            4 => Step::SetMergeRule(
                column?,
                self.generate_rule().filter(|&r| r != MergeRule::Sum || !is_nullable),
            ),
            5 if is_nullable => Step::SetNotNull(column?),
            6 => Step::AddConstraint(self.generate_constraint(&table)?),
            7..=9 => {
                let expression = self.generate_expression(number)?;
                let (added, mut column) = self.generate_column();
                column.default = if column.is_nullable { Value::Null } else { Value::Integer(0) };
                self.add_step(number, Step::AddColumn(added, column));
                self.random.random_bool(0.8).then_some(Step::Update(added, expression, None))?
            }
            10 | 11 => {
                let condition = self.generate_condition(number).filter(|_| self.random.random());
                Step::Update(column?, self.generate_expression(number)?, condition)
            }
            12 | 13 => Step::Delete(Some(self.generate_condition(number)?)),
            14 | 15 => return self.move_rows(number, &table),
            16 if table.key == [0] => return self.split_rows(number, &table),
            17 => {
                let (column, (totals, mut definition)) = (column?, self.generate_table());
                definition.columns.extend([self.generate_column()]);
                self.add_step(totals, Step::CreateTable(definition));
                self.add_step(totals, Step::InsertCounts { source: number, column });
                return Some(());
            }
            18 if !is_parent && !is_nullable && table.columns[&column?].rule.is_none() => {
                Step::SetPrimaryKey(vec![column?, 0])
            }
            19..=23 => {
                use DuplicateRule::{Collapse, Fail, Keep};
                let rule = self.choose(&[Fail, Collapse, Collapse, Keep, Keep])?;
                let mut columns = table.columns.keys().copied().skip(1).collect_vec();
                columns.retain(|_| rule == Keep || self.random.random_bool(0.7));
                (!columns.is_empty()).then_some(Step::Rekey(columns, rule))?
            }
            _ => return None,
        };
        self.add_step(number, step);
        Some(())
    }

    /// Copies or moves some rows to a new table with the same columns.
    fn move_rows(&mut self, source: TableNumber, table: &Table) -> Option<()> {
        let condition = Some(self.generate_condition(source)?);
        let (number, created) = self.generate_table();
        let mut created =
            Table { columns: table.columns.clone(), key: table.key.clone(), ..created };
        created.columns.values_mut().for_each(|column| column.default = Value::Null);
        let selections =
            vec![table.columns.keys().map(|&column| Expression::Column(column)).collect()];
        self.add_step(number, Step::CreateTable(created));
        self.add_step(number, Step::Insert { source, selections, condition });
        self.random.random_bool(0.7).then(|| self.add_step(source, Step::Delete(condition)))
    }

    /// Gives each row one row of a new table for each of its integer columns.
    fn split_rows(&mut self, source: TableNumber, table: &Table) -> Option<()> {
        let columns = list_integer_columns(table);
        let rule = table.columns[columns.first()?].rule.filter(|&rule| rule != MergeRule::Sum);
        let ((number, mut created), index, value) =
            (self.generate_table(), self.allocate_number(), self.allocate_number());
        created.columns.insert(0, table.columns[&0].clone());
        created.columns.insert(index, Column::new(format!("c{index}"), None, false));
        created.columns.insert(value, Column::new(format!("c{value}"), rule, true));
        created.key.push(index);
        let select = |(index, column)| {
            vec![Expression::Column(0), Expression::Constant(index), Expression::Column(column)]
        };
        let selections = (0..).zip(columns).map(select).collect();
        self.add_step(number, Step::CreateTable(created));
        self.add_step(number, Step::Insert { source, selections, condition: None });
        Some(())
    }
}

/// Returns the integer columns that are in neither the primary key nor a foreign key.
pub fn list_integer_columns(table: &Table) -> Vec<ColumnNumber> {
    let mut columns = table.list_value_columns();
    columns.retain(|&c| {
        table.columns[&c].column_type == ColumnType::Integer && table.find_parent(c).is_none()
    });
    columns
}
