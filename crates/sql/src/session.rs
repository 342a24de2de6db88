//! Compiles users' statements for one schema, and caches their plans.

use std::collections::HashMap;
use std::sync::Arc;

use anabranch_frontend::{Action, Parameter, Resolved, TextRole, ValueType, tokenize};
use anabranch_table::{ColumnType, Snapshot, TableId};

use crate::dml::DmlPlan;
use crate::numbered_tables::find_numbered_tables;
use crate::optimizer::force_sort;
use crate::scan::get_size_class;
use crate::sqlite::{Connection, ConnectionOptions, Mode, Query};
use crate::{Description, ExtendedType, ResultColumn, SqlError, Statement, StatementKind};

/// The number of statements above which the cache is emptied.
const MAX_CACHED_STATEMENT_COUNT: usize = 256;
/// The number of plans that one statement keeps for different types of its parameters.
const MAX_PLAN_VARIANT_COUNT: usize = 16;
/// How often the types of some parameters are used to infer those of others.
const MAX_INFERENCE_ROUND_COUNT: usize = 3;

pub(crate) struct Session {
    pub(crate) connection: Connection,
    /// By the text of the statement.
    plans: HashMap<String, Vec<Arc<Plan>>>,
}

pub(crate) struct Plan {
    pub(crate) action: PlanAction,
    pub(crate) parameters: Vec<Parameter>,
    role: TextRole,
    /// The index and the assumed type of each parameter whose type can change the plan.
    parameter_types: Vec<(usize, ValueType)>,
    /// The size class that each table had when SQLite chose the plan.
    size_classes: Vec<(TableId, u32)>,
}

pub(crate) enum PlanAction {
    Query(Query),
    Dml(Box<DmlPlan>),
}

impl Plan {
    /// Returns the query whose rows the caller receives.
    fn get_result(&self) -> Option<&Query> {
        match &self.action {
            PlanAction::Query(query) => Some(query),
            PlanAction::Dml(plan) => plan.returning.as_ref(),
        }
    }

    /// Fails if a result column is an interval, unless a PostgreSQL client receives it. Another caller would get
    /// text where it may expect seconds. An array of dates would be returned as one of times.
    pub(crate) fn check_result_types(&self) -> Result<(), SqlError> {
        let mut columns = self.get_result().into_iter().flat_map(|query| &query.printed.columns);
        if columns.any(|column| column.value_type.contains(ValueType::DATE_ELEMENTS)) {
            let message = "a result cannot be an array of dates; cast its elements with ::text or ::timestamptz";
            return Err(SqlError::Invalid(message.into()));
        }
        let mut columns = self.get_result().into_iter().flat_map(|query| &query.info.columns);
        if self.role == TextRole::WireStatement
            || columns.all(|it| it.extended_type != Some(ExtendedType::Interval))
        {
            return Ok(());
        }
        let message = "a result cannot be an interval; write extract(epoch FROM x) for its seconds, or x::text";
        Err(SqlError::Invalid(message.into()))
    }
}

impl PlanAction {
    /// Returns the tables that the statement reads or names as its target.
    pub(crate) fn list_tables(&self) -> impl Iterator<Item = TableId> {
        let dml = if let Self::Dml(plan) = self { Some(plan) } else { None };
        let returning = dml.and_then(|plan| plan.returning.as_ref());
        let reads = [self.get_query()].into_iter().chain(returning).map(|query| &query.info.reads);
        let reads = reads.chain(dml.map(|plan| &plan.read_columns));
        reads.flat_map(|reads| reads.keys().copied()).chain(dml.map(|plan| plan.table.id))
    }

    /// Returns the query that reads the tables.
    fn get_query(&self) -> &Query {
        match self {
            Self::Query(query) => query,
            Self::Dml(plan) => &plan.selection,
        }
    }
}

impl Session {
    /// Returns the session in `slot`, after replacing one that has another schema than `snapshot`.
    pub(crate) fn open<'a>(
        slot: &'a mut Option<Self>,
        options: &ConnectionOptions,
        snapshot: &Snapshot,
    ) -> Result<&'a mut Self, SqlError> {
        slot.take_if(|session| !session.connection.has_schema(&snapshot.schema));
        Ok(match slot {
            Some(session) => session,
            None => {
                let connection = Connection::open(&snapshot.schema, Mode::Interactive, options)?;
                slot.insert(Self { connection, plans: HashMap::new() })
            }
        })
    }

    pub(crate) fn describe(
        &mut self,
        snapshot: &Snapshot,
        statement: &Statement,
        declared_types: &[Option<ColumnType>],
    ) -> Result<Description, SqlError> {
        let mut get_plan = |types: &[Option<ColumnType>]| {
            self.get_plan(snapshot, statement, types, |known| match known {
                Some(ColumnType::Boolean) => ValueType::TRUTH,
                known => known.map_or(ValueType::UNKNOWN, ValueType::from),
            })
        };
        let mut plan = get_plan(declared_types)?;
        let first_plan = plan.clone();
        let mut parameter_types = declared_types.to_vec();
        parameter_types.resize(plan.parameters.len(), None);
        for _ in 0..MAX_INFERENCE_ROUND_COUNT {
            let pairs = parameter_types.iter().zip(&plan.parameters);
            let completed = pairs.map(|(known, used)| known.or(used.inferred_type)).collect();
            if std::mem::replace(&mut parameter_types, completed) == parameter_types {
                break;
            }
            plan = get_plan(&parameter_types)?;
        }
        let result = plan.get_result();
        let columns = result.iter().flat_map(|query| &query.printed.columns).map(|column| {
            let column_type = column.value_type.predict_column_type();
            let extended_type = ExtendedType::from_value_type(column.value_type);
            ResultColumn { name: column.name.clone(), column_type, extended_type }
        });
        let is_undeclared = |index: &usize| declared_types.get(*index).is_none_or(Option::is_none);
        let undeclared = || (0..parameter_types.len()).filter(is_undeclared);
        let is_ambiguous = |&index: &usize| {
            let parameter = &plan.parameters[index];
            // Once another use has made it text, it no longer counts as an alternative of unknown type.
            let is_sorted_with_numbers = [parameter, &first_plan.parameters[index]]
                .iter()
                .any(|it| it.has_number_alternative && it.is_sort_key);
            match parameter_types[index] {
                None => parameter.is_compared || is_sorted_with_numbers,
                Some(known) => {
                    known == ColumnType::Text
                        && (parameter.has_number_comparison || is_sorted_with_numbers)
                }
            }
        };
        let is_respelled = |&index: &usize| {
            let is_text = |known| matches!(known, ColumnType::Text | ColumnType::Json);
            first_plan.parameters[index].has_text_use && !parameter_types[index].is_none_or(is_text)
        };
        let is_time = |&index: &usize| {
            let parameter = &first_plan.parameters[index];
            (parameter.has_time_use || parameter_types[index] == Some(ColumnType::Timestamp))
                && !parameter.is_date()
        };
        let is_blob = |&index: &usize| {
            first_plan.parameters[index].has_blob_use
                && parameter_types[index] == Some(ColumnType::Text)
        };
        let has_spelling = |&index: &usize| {
            let parameter = &first_plan.parameters[index];
            parameter.has_text_use || parameter.is_element && parameter.has_text_conversion
        };
        let is_only_blob = |&index: &usize| {
            let parameter = &first_plan.parameters[index];
            !(parameter.has_text_use
                || parameter.has_text_conversion
                || parameter.has_literal_comparison)
        };
        let text = statement.text();
        Ok(Description {
            has_division: text.contains('/') && tokenize(text)?.iter().any(|it| it.is_symbol("/")),
            blob_parameters: undeclared().filter(is_blob).collect(),
            nullable_blob_parameters: undeclared().filter(is_blob).filter(is_only_blob).collect(),
            element_parameters: undeclared()
                .filter(|&index| first_plan.parameters[index].is_element)
                .collect(),
            time_parameters: undeclared().filter(is_time).collect(),
            ambiguous_parameters: undeclared().filter(is_ambiguous).collect(),
            respelled_parameters: undeclared().filter(is_respelled).collect(),
            text_parameters: undeclared().filter(has_spelling).collect(),
            date_parameters: undeclared()
                .filter(|&index| first_plan.parameters[index].is_date())
                .collect(),
            local_time_parameters: undeclared()
                .filter(|&index| first_plan.parameters[index].is_local_time())
                .collect(),
            rounded_parameters: (0..parameter_types.len())
                .filter(|&index| first_plan.parameters[index].has_integer_cast)
                .collect(),
            extended_parameters: (plan.parameters.iter().enumerate())
                .filter_map(|(index, it)| {
                    Some((index, ExtendedType::from_value_type(it.extended_type?)?))
                })
                .collect(),
            columns: columns.collect(),
            parameter_types,
        })
    }

    /// Returns the plan of `statement` for the types that `get_type` gives `parameters`.
    pub(crate) fn get_plan<T>(
        &mut self,
        snapshot: &Snapshot,
        statement: &Statement,
        parameters: &[T],
        get_type: impl Fn(&T) -> ValueType,
    ) -> Result<Arc<Plan>, SqlError> {
        let get_parameter_type =
            |index: usize| (index, parameters.get(index).map_or(ValueType::UNKNOWN, &get_type));
        let get_class = |table| (table, get_size_class(snapshot.get_rows_tree(table).len()));
        let cached = self.plans.get(statement.text()).into_iter().flatten().find(|plan| {
            plan.role == statement.get_role()
                && plan
                    .parameter_types
                    .iter()
                    .all(|assumed| get_parameter_type(assumed.0) == *assumed)
        });
        if let Some(plan) =
            cached.filter(|plan| plan.size_classes.iter().all(|class| get_class(class.0) == *class))
        {
            return Ok(plan.clone());
        }
        if cached.is_some()
            || self.plans.len() > MAX_CACHED_STATEMENT_COUNT
            || self.connection.is_cache_full()
        {
            self.plans.clear();
            self.connection.clear_cache();
        }
        let types: Vec<_> = parameters.iter().map(&get_type).collect();
        let (action, parameters) = self.compile_statement(statement, &types)?;
        let relevant_indexes =
            (0..parameters.len()).filter(|&index| parameters[index].affects_tree);
        let plan = Arc::new(Plan {
            parameter_types: relevant_indexes.map(get_parameter_type).collect(),
            size_classes: action.get_query().info.reads.keys().copied().map(get_class).collect(),
            role: statement.get_role(),
            action,
            parameters,
        });
        let variants = self.plans.entry(statement.text().to_owned()).or_default();
        variants.truncate(MAX_PLAN_VARIANT_COUNT - 1);
        variants.insert(0, plan.clone());
        Ok(plan)
    }

    fn compile_statement(
        &self,
        statement: &Statement,
        parameter_types: &[ValueType],
    ) -> Result<(PlanAction, Vec<Parameter>), SqlError> {
        let (connection, text) = (&self.connection, statement.text());
        if !matches!(statement.kind(), StatementKind::Query | StatementKind::Dml(_)) {
            return Err(SqlError::Invalid(format!("{text:.40} is not a query or a DML statement")));
        }
        let Resolved { action, is_explain, parameters } =
            connection.resolve_statement(text, statement.get_role(), parameter_types)?;
        let mut action = match action {
            Action::Query(mut query) => {
                force_sort(&mut query);
                let numbered_tables = find_numbered_tables(connection.schema(), &query);
                let mut query = connection.compile(query)?;
                query.info.numbered_tables = numbered_tables;
                PlanAction::Query(query)
            }
            Action::Mutation(mutation) => {
                PlanAction::Dml(DmlPlan::compile(connection, *mutation)?.into())
            }
        };
        // Plain EXPLAIN also shows the plan, because SQLite's bytecode names none of the trees.
        if is_explain {
            action = PlanAction::Query(connection.explain_query(action.get_query())?);
        }
        Ok((action, parameters))
    }
}
