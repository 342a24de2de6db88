//! Describes the items of a FROM clause, and records what join and WHERE conditions imply.

use anabranch_frontend::{
    self as frontend, Expression, Join, Operator, Select, Source, TableRows, ValueType,
};
use anabranch_table::TableSchema;

use super::closure::is_collated_text;
use super::dependency::{LinkCandidate, LinkCondition};
use super::query::{Analyzer, Scope};
use super::term::{
    Core, Equality, Item, ItemColumn, Relation, RelationColumn, Term, TermKind, UniqueKey,
};
use super::{Expansion, Provenance, Reference, Usage, Variation};
use crate::{MigrateError, Result};

/// The items whose rows all meet a condition.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Restriction {
    All,
    /// The right operand of a LEFT JOIN.
    Item(usize),
    None,
}

impl Analyzer<'_> {
    /// Analyzes the FROM clause of `select`, and pushes its scope.
    pub fn enter_from_clause(&mut self, select: &Select) -> Result<()> {
        let mut core = Core::default();
        self.create_items(&select.from, false, &mut core)?;
        if let Some(Source::Table(table, _)) = select.from.first().map(|join| &join.item.source) {
            core.first_table = (!self.items[core.items[0]].is_nullable).then_some(table.id);
        }
        self.scopes.push(Scope { select: Some(select.id), core });
        self.analyze_joins(&select.from, false)
    }

    /// Adds the items of `joins` to `core`. `is_nullable` states that an outer join encloses them.
    fn create_items(&mut self, joins: &[Join], is_nullable: bool, core: &mut Core) -> Result<()> {
        core.has_right_join |= has_right_join(joins);
        for (index, Join { kind, item, .. }) in joins.iter().enumerate() {
            let is_nullable =
                is_nullable || has_right_join(&joins[index + 1..]) || kind.keeps_left_rows();
            if let Source::Joins(nested) = &item.source {
                self.create_items(nested, is_nullable, core)?;
                continue;
            }
            let mut relation = self.describe_source(item)?;
            for (column, resolved) in relation.columns.iter_mut().zip(&*item.columns) {
                (column.name, column.value_type) = (resolved.name.clone(), resolved.value_type);
            }
            let is_recursion = matches!(item.source, Source::Recursion(_));
            core.items.push(self.items.len());
            core.item_ids.push(item.id);
            self.items.push(Item { relation, is_recursion, is_nullable, ..Item::default() });
        }
        Ok(())
    }

    fn describe_source(&mut self, item: &frontend::Item) -> Result<Relation> {
        match &item.source {
            Source::Table(table, rows) => Ok(self.add_reference(table, *rows == TableRows::Source)),
            Source::Function { name, .. } => describe_function(name, &item.columns),
            Source::Subquery(query) => self.analyze_query(query, Usage::Item),
            Source::View { name, query } => self
                .analyze_query(query, Usage::Item)
                .map_err(|error| error.qualify_cause(&format!("in view {name}"))),
            Source::CommonTable(table) => {
                self.is_recursive |= table.is_recursive;
                let recursion = table.is_recursive.then_some(table.id);
                Ok(self.analyze_query_with_core(&table.query, Usage::Item, recursion)?.0)
            }
            Source::Recursion(id) => match self.anchors.iter().rfind(|anchor| anchor.0 == *id) {
                Some((_, anchor)) => Ok(anchor.clone()),
                None => Err(MigrateError::invalid(format!("circular reference: {}", item.name))),
            },
            Source::Joins(_) => unreachable!("nested joins are no item"),
        }
    }

    fn add_reference(&mut self, table: &TableSchema, is_source: bool) -> Relation {
        let reference = self.references.len();
        self.references.push(Reference::new(table.id, is_source));
        let columns = table.columns.iter().map(|column| RelationColumn {
            is_non_null: !column.is_nullable,
            origin: Some((reference, column.id)),
            provenance: Provenance {
                columns: [(reference, column.id)].into(),
                ..Provenance::default()
            },
            variation: Variation {
                depends_on_other_rows: self
                    .stored
                    .dependent_columns
                    .contains(&(table.id, column.id)),
                ..Variation::default()
            },
            ..RelationColumn::default()
        });
        let encoded_key = RelationColumn { is_non_null: true, ..RelationColumn::default() };
        let unique_indexes =
            table.indexes.iter().filter(|index| index.is_unique).map(|index| &index.columns);
        let keys = (unique_indexes.chain([&table.primary_key]))
            .map(|key| table.get_column_indexes(key).collect())
            .chain([vec![table.columns.len()]])
            .map(|columns| UniqueKey { columns, exempts_null: true });
        Relation {
            columns: columns.chain([encoded_key]).collect(),
            keys: keys.collect(),
            has_input_rows: !self.stored.constant_tables.contains(&table.id),
        }
    }

    fn analyze_joins(&mut self, joins: &[Join], is_nullable: bool) -> Result<()> {
        let is_nullable = is_nullable || has_right_join(joins);
        for Join { kind, item, condition } in joins {
            let is_outer = is_nullable || kind.keeps_left_rows();
            let mut restriction = if is_outer { Restriction::None } else { Restriction::All };
            if let Source::Joins(nested) = &item.source {
                self.analyze_joins(nested, is_outer)?;
            } else if is_outer && !is_nullable {
                restriction = Restriction::Item(self.find_item(item.id));
            }
            if let Source::Function { arguments, .. } = &item.source {
                self.analyze_arguments(self.find_item(item.id), arguments)?;
            }
            self.analyze_condition(condition.as_ref(), restriction)?;
        }
        Ok(())
    }

    /// Analyzes the `arguments` of the table-valued function `item`, whose columns derive from them.
    fn analyze_arguments(&mut self, item: usize, arguments: &[Expression]) -> Result<()> {
        let arguments = self.analyze_expressions(arguments)?;
        let is_dependent = arguments.iter().flat_map(Term::list_subterms).any(|term| {
            matches!(term.kind, TermKind::Column(column) | TermKind::Subquery(column)
                if self.get_column(column).variation.depends_on_other_rows)
        });
        let mut inputs = Provenance::default();
        for term in arguments.iter().flat_map(Term::list_subterms) {
            if let TermKind::Column(column) | TermKind::Subquery(column) = term.kind {
                inputs.add_inputs(&self.get_column(column).provenance);
            }
        }
        for column in &mut self.items[item].relation.columns {
            column.provenance.add_inputs(&inputs);
            column.variation.depends_on_other_rows = is_dependent;
        }
        self.items[item].arguments = Some(arguments);
        Ok(())
    }

    pub fn analyze_filter(&mut self, filter: &Expression) -> Result<()> {
        self.analyze_condition(Some(filter), Restriction::All)
    }

    fn analyze_condition(
        &mut self,
        condition: Option<&Expression>,
        restriction: Restriction,
    ) -> Result<()> {
        let first_read = self.read_columns.len();
        let condition = self.analyze_expressions(condition)?.pop();
        if let Restriction::Item(item) = restriction {
            let inputs = self.list_reads_since(first_read, |column| column.item != item);
            self.items[item].match_inputs = Some(inputs);
        }
        let (mut conjuncts, mut equalities) = (Vec::from_iter(&condition), Vec::new());
        while let Some(conjunct) = conjuncts.pop() {
            match (&conjunct.kind, &conjunct.operands[..]) {
                (TermKind::Operation(Operator::And), [left, right]) => {
                    conjuncts.extend([right, left])
                }
                (TermKind::Operation(Operator::Equal), [left, right])
                    if !is_collated_text(left) && !is_collated_text(right) =>
                {
                    equalities.extend([(left, right), (right, left)])
                }
                (TermKind::Operation(Operator::Is), [operand, other])
                    if restriction == Restriction::All && other.kind == TermKind::Null =>
                {
                    self.add_null_guard(operand)
                }
                _ => {}
            }
        }
        for (term, other) in equalities {
            self.add_equality(term, other, restriction);
        }
        self.get_core().conditions.extend(condition);
        Ok(())
    }

    /// Records what `term = other` implies for `term`, if it is a column that the condition restricts.
    fn add_equality(&mut self, term: &Term, other: &Term, restriction: Restriction) {
        let Some(column) = term.get_column() else { return };
        let mut inputs = match restriction {
            Restriction::All if self.get_core().items.contains(&column.item) => Vec::new(),
            // Without a match the column is NULL instead.
            Restriction::Item(item) if item == column.item => {
                self.items[item].match_inputs.clone().unwrap_or_default()
            }
            _ => return,
        };
        // Both '5' and '05' equal a numeric column that holds 5.
        let is_ambiguous = self.rules.is_new
            && term.has_affinity(ValueType::TEXT | ValueType::JSON)
            && other.has_affinity(ValueType::ANY_NUMBER);
        if !is_ambiguous {
            inputs.push(other.clone());
            self.get_core().equalities.push(Equality { column, inputs });
        }
        if !self.get_core().has_right_join {
            self.add_lookup(column, other);
        }
    }

    /// Records that only the rows with `column = other` of a table reference contribute.
    fn add_lookup(&mut self, column: ItemColumn, other: &Term) {
        let Some((reference, column_id)) = self.get_column(column).origin else { return };
        if other.list_columns().next().is_none() {
            self.references[reference].constant_columns.insert(column_id);
        } else if other.list_columns().all(|other| other.item != column.item) {
            self.references[reference].lookup_columns.insert(column_id);
        }
        // Values of different types can be equal in SQL and differ in an index.
        if other.value_type == self.get_column(column).value_type
            && let Some((parent, parent_column)) =
                other.get_column().and_then(|other| self.get_column(other).origin)
        {
            let condition = LinkCondition { column: Some(column_id), parent_column };
            self.link_candidates.push(LinkCandidate { reference, parent, condition });
        }
    }

    /// Records that this SELECT returns rows only where the source column `operand` is NULL.
    fn add_null_guard(&mut self, operand: &Term) {
        let Some(column) = operand.get_column() else { return };
        let Some((parent, parent_column)) = self.get_column(column).origin else { return };
        let items = self.get_core().items.clone();
        // Only the source is never extended with NULLs by an outer join.
        if items.contains(&column.item) || !self.references[parent].is_source {
            return;
        }
        let columns = items.iter().flat_map(|&item| &self.items[item].relation.columns);
        let condition = LinkCondition { column: None, parent_column };
        let candidates = columns.filter_map(|column| {
            Some(LinkCandidate { reference: column.origin?.0, parent, condition })
        });
        self.link_candidates.extend(candidates);
    }
}

fn has_right_join(joins: &[Join]) -> bool {
    joins.iter().any(|join| join.kind.keeps_right_rows())
}

fn describe_function(name: &str, columns: &[frontend::Column]) -> Result<Relation> {
    let key_names: &[&str] = match name {
        "json_each" => &["key", "fullkey"],
        "json_tree" => &["fullkey"],
        frontend::ARRAYS_TABLE | frontend::PACKED_ROWS_TABLE => {
            let hint = "write IN, json_each() or a correlated subquery";
            return Err(MigrateError::Unsupported {
                feature: "= ANY, unnest() or LATERAL".into(),
                hint,
            });
        }
        _ => {
            let cause = format!(
                "{name} is not a table or view of the schema, so its rows may differ between clones"
            );
            let hint = "read only tables, views, json_each() and json_tree()";
            return Err(MigrateError::nondeterministic(cause, hint));
        }
    };
    let keys = (0..columns.len()).filter(|&index| key_names.contains(&&*columns[index].name));
    let describe_column = |column: &frontend::Column| RelationColumn {
        is_unstable: matches!(&*column.name, "id" | "parent"),
        provenance: Provenance {
            expansion: match &*column.name {
                "key" | "fullkey" | "path" => Expansion::Position,
                _ => Expansion::Element,
            },
            ..Provenance::default()
        },
        ..RelationColumn::default()
    };
    Ok(Relation {
        columns: columns.iter().map(describe_column).collect(),
        keys: keys.map(|index| UniqueKey::new([index])).collect(),
        has_input_rows: false,
    })
}
