//! Generates expressions of a given type. None of them can fail at run time, because the query plan
//! decides which rows an expression is evaluated for.

use anabranch_table::ColumnType::{self, *};

use super::generator::{Generator, Spelling, join_list};

/// The types, repeated by their frequency.
const TYPES: [ColumnType; 14] = [
    Integer, Integer, Integer, Integer, Text, Text, Text, Real, Real, Boolean, Timestamp, Uuid,
    Json, Blob,
];
/// The spellings of each value. The first is canonical.
const TIMESTAMPS: [[&str; 3]; 4] = [
    ["2026-03-01T00:00:00.000000Z", "2026-03-01", "2026-02-28T23:00:00-01:00"],
    ["2026-03-01T10:00:00.000000Z", "2026-03-01 10:00", "2026-03-01T12:00:00+02:00"],
    ["2026-03-01T11:00:00.000000Z", "2026-03-01 11:00:00", "2026-03-01T11:00:00Z"],
    ["2026-03-02T10:00:00.000000Z", "2026-03-02 10:00:00.0", "2026-03-02T01:00:00-09:00"],
];
const UUIDS: [[&str; 2]; 3] = [
    ["0a000000-0000-4000-8000-00000000000f", "0A000000-0000-4000-8000-00000000000F"],
    ["b1000000-0000-4000-8000-000000000001", "b1000000000040008000000000000001"],
    ["c2000000-0000-4000-8000-0000000000aa", "C20000000000400080000000000000AA"],
];
const BOOLEANS: [[&str; 3]; 2] = [["0", "FALSE", "'false'"], ["1", "TRUE", "'true'"]];

impl Generator {
    pub fn pick_type(&mut self) -> ColumnType {
        self.pick(&TYPES)
    }

    pub fn pick_types(&mut self, count: usize) -> Vec<ColumnType> {
        (0..count).map(|_| self.pick_type()).collect()
    }

    /// Returns a canonical literal other than NULL.
    pub fn generate_literal(&mut self, column_type: ColumnType) -> String {
        match column_type {
            Integer => self.pick_index(7).to_string(),
            Real => self.pick(&["0.0", "0.0", "1.0", "1.0", "0.5", "5.0", "-1.5"]).into(),
            Text => {
                let texts = ["a", "a", "A", "b", "ab", "", "5", "05", "1", "true", "202603", "é''"];
                format!("'{}'", self.pick(&texts))
            }
            Blob => self.pick(&["x''", "x'00'", "x'61'", "x'ff01'"]).into(),
            Boolean => self.pick(&BOOLEANS)[1].into(),
            Timestamp => format!("'{}'", self.pick(&TIMESTAMPS)[0]),
            Uuid => format!("'{}'", self.pick(&UUIDS)[0]),
            Json => self.pick(&["'[]'", "'[1]'", "'[5, 1, 5]'", "'[2,3]'"]).into(),
        }
    }

    pub fn generate_value(&mut self, column_type: ColumnType) -> String {
        if self.draw_percent(15) { "NULL".into() } else { self.generate_literal(column_type) }
    }

    /// Returns any spelling of a literal that a column of `column_type` is compared with.
    fn generate_compared_literal(&mut self, column_type: ColumnType) -> String {
        let spellings = match column_type {
            Timestamp => self.pick(&TIMESTAMPS).map(|text| format!("'{text}'")).to_vec(),
            Uuid => self.pick(&UUIDS).map(|text| format!("'{text}'")).to_vec(),
            _ => return self.generate_value(column_type),
        };
        let synonym = self.pick_synonym(&spellings);
        self.select_dialect(synonym, spellings[0].clone())
    }

    fn select_dialect(&self, anabranch: String, sqlite: String) -> String {
        if self.spelling == Spelling::Sqlite { sqlite } else { anabranch }
    }

    /// Returns a column if one is in scope, and otherwise a constant that is no ordinal.
    pub fn generate_operand(&mut self, column_type: ColumnType) -> String {
        match self.pick_column(column_type) {
            Some(column) if column_type == Real && self.draw_tie(60) => {
                format!("coalesce({column}, {})", self.pick_index(2))
            }
            Some(column) => column,
            None => self.generate_typed_constant(column_type),
        }
    }

    /// As [`Self::generate_value`], but a timestamp or a UUID is no plain text.
    pub fn generate_typed_value(&mut self, column_type: ColumnType) -> String {
        match column_type {
            Timestamp | Uuid => self.generate_typed_constant(column_type),
            _ => self.generate_value(column_type),
        }
    }

    fn generate_typed_constant(&mut self, column_type: ColumnType) -> String {
        let literal = self.generate_compared_literal(column_type);
        match column_type {
            Timestamp | Uuid => self.select_dialect(format!("{literal}::{column_type}"), literal),
            _ => format!("coalesce({literal}, NULL)"),
        }
    }

    pub fn generate_expressions(&mut self, types: &[ColumnType], depth: usize) -> String {
        join_list(types.iter().map(|&column_type| self.generate_expression(column_type, depth)))
    }

    /// Returns an expression that needs no parentheses as an operand.
    pub fn generate_expression(&mut self, column_type: ColumnType, depth: usize) -> String {
        match self.pick_index(if depth == 0 { 8 } else { 18 }) {
            0 => self.generate_typed_value(column_type),
            1..=7 => self.generate_operand(column_type),
            _ => self.generate_computation(column_type, depth - 1),
        }
    }

    /// Returns an expression other than a column or a literal. Its operands have at most `depth`.
    pub fn generate_computation(&mut self, column_type: ColumnType, depth: usize) -> String {
        match self.pick_index(10) {
            0 | 1 => {
                let function = self.pick(&["coalesce", "ifnull", "nullif", "min", "max"]);
                format!("{function}({})", self.generate_expressions(&[column_type; 2], depth))
            }
            2 => {
                let condition = self.generate_condition(depth);
                let [first, second] = [(); 2].map(|()| self.generate_expression(column_type, 0));
                match self.pick_index(3) {
                    0 => format!("iif({condition}, {first}, {second})"),
                    1 => format!("CASE WHEN {condition} THEN {first} ELSE {second} END"),
                    _ => format!("CASE {condition} WHEN 1 THEN {first} WHEN 0 THEN {second} END"),
                }
            }
            3..=5 => format!("({})", self.generate_single_row_query(&[column_type], depth)),
            _ => self.generate_operation(column_type, depth),
        }
    }

    /// Returns an operator or function that is specific to its result type.
    fn generate_operation(&mut self, column_type: ColumnType, depth: usize) -> String {
        let (template, operand_types): (&str, &[ColumnType]) = match column_type {
            Integer => self.pick(&[
                ("(# + #)", &[Integer, Integer][..]),
                ("(# - # * 2)", &[Integer, Integer]),
                ("(# - (# - 1))", &[Integer, Integer]),
                ("(# / # % 3)", &[Integer, Integer]),
                ("(- - # & 3 | #)", &[Integer, Boolean]),
                ("length(#)", &[Text]),
                ("CAST(# AS INTEGER)", &[Text]),
                ("CAST(# AS INTEGER)", &[Real]),
                ("json_array_length(#)", &[Json]),
                ("(# ->> '$[0]')", &[Json]),
                ("(unixepoch(#) / 3600 % 7)", &[Timestamp]),
            ]),
            Real => self.pick(&[
                ("(# + #)", &[Real, Integer][..]),
                ("(# * 0.5)", &[Integer]),
                ("(# / 2)", &[Real]),
                ("round(#)", &[Real]),
                ("CAST(# AS REAL)", &[Integer]),
            ]),
            Text if self.allows_ties && self.draw_percent(50) => ("quote(#)", &[Real]),
            Text => self.pick(&[
                ("(# || #)", &[Text, Integer][..]),
                ("lower(#)", &[Text]),
                ("substr(#, #)", &[Text, Integer]),
                ("CAST(# AS TEXT)", &[Integer]),
                ("quote(#)", &[Real]),
                ("hex(#)", &[Blob]),
                ("upper(#)", &[Uuid]),
                ("strftime('%Y%m%d', #)", &[Timestamp]),
            ]),
            Blob => ("unhex(hex(#))", &[Text]),
            // The concatenation removes the JSON subtype, which some query plans would keep.
            Json => ("(json_array(#, #) || '')", &[Integer, Integer]),
            Boolean => return format!("({})", self.generate_condition(depth)),
            Timestamp | Uuid => return self.generate_typed_constant(column_type),
        };
        operand_types.iter().fold(template.to_owned(), |text, &operand_type| {
            text.replacen('#', &self.generate_expression(operand_type, depth), 1)
        })
    }

    /// Returns the type of the other side of a comparison. A different one involves affinity.
    pub fn pick_comparable_type(&mut self, column_type: ColumnType) -> ColumnType {
        match column_type {
            Integer | Real | Text if self.draw_percent(15) => self.pick(&[Integer, Real, Text]),
            _ => column_type,
        }
    }

    fn pick_comparison(&mut self) -> &'static str {
        let synonyms = self.pick(&[
            &["=", "=="][..],
            &["="],
            &["<>", "!="],
            &["<"],
            &["<="],
            &[">"],
            &[">="],
            &["IS", "IS NOT DISTINCT FROM"],
            &["IS NOT", "IS DISTINCT FROM"],
        ]);
        self.pick_synonym(synonyms)
    }

    fn pick_collation(&mut self, column_type: ColumnType) -> &'static str {
        if column_type == Text && self.draw_percent(20) { " COLLATE NOCASE" } else { "" }
    }

    /// Returns an expression whose value is 0, 1 or NULL, and which binds at least as tightly as AND.
    pub fn generate_condition(&mut self, depth: usize) -> String {
        if depth == 0 || self.draw_percent(30) {
            return self.generate_comparison(depth);
        }
        let negation = self.pick(&["", "", "NOT "]);
        match self.pick_index(9) {
            choice @ 0..=2 => {
                let [left, right] = [depth, 0].map(|depth| self.generate_condition(depth));
                match choice {
                    0 => format!("{left} AND {right}"),
                    _ => format!("{negation}({left} OR {right})"),
                }
            }
            3 | 4 => {
                let types = self.pick_types(1);
                format!("{negation}EXISTS ({})", self.generate_query(&types, depth - 1).0)
            }
            5 => {
                let operand = self.generate_operand(Integer);
                format!(
                    "{operand} {negation}IN ({})",
                    self.generate_uncorrelated(Self::generate_ranked_ids)
                )
            }
            _ => self.generate_membership(negation, depth - 1),
        }
    }

    /// Returns `IN (SELECT ...)` for one value or a row value.
    fn generate_membership(&mut self, negation: &str, depth: usize) -> String {
        let value_count = self.pick(&[1, 1, 1, 2]);
        let types = [vec![self.pick_join_type()], self.pick_types(value_count - 1)].concat();
        let operands = join_list(types.iter().map(|&it| self.generate_operand(it)));
        let operands = if value_count == 1 { operands } else { format!("({operands})") };
        let member_types: Vec<_> = types.iter().map(|&it| self.pick_comparable_type(it)).collect();
        let (mut query, columns) = match self.draw_percent(75) {
            true => self.generate_uncorrelated(|this| this.generate_query(&member_types, depth)),
            false => self.generate_query(&member_types, depth),
        };
        let members = join_list(
            columns.iter().map(|it| format!("{}{}", it.name, self.pick_collation(it.column_type))),
        );
        if members.contains("COLLATE") {
            query = format!("SELECT {members} FROM ({query})");
        }
        // The plus keeps SQLite from searching for part of a row value, which breaks an EXCEPT.
        let membership = format!("{operands} {negation}IN ({query})");
        self.select_dialect(membership.clone(), format!("+({membership})"))
    }

    fn generate_comparison(&mut self, depth: usize) -> String {
        let (column_type, operator) = (self.pick_type(), self.pick_comparison());
        let (other_type, negation) =
            (self.pick_comparable_type(column_type), self.pick(&["", "NOT "]));
        let operand = self.generate_operand(column_type);
        let [first, second] = [(); 2].map(|()| self.generate_compared_literal(other_type));
        match self.pick_index(14) {
            0 | 1 => format!("{operand} {operator} {first}{}", self.pick_collation(other_type)),
            2 => format!("{first} {operator} {operand}"),
            3 => format!("{operand} {negation}BETWEEN {first} AND {second}"),
            4 => format!("{operand} {negation}IN ({first}, {second})"),
            5 => format!("{operand} {}", self.pick(&["IS NULL", "IS NOT NULL", "NOTNULL"])),
            6 => {
                let pattern = self.pick(&["LIKE 'a%'", "GLOB 'a*'", "LIKE '%!5' ESCAPE '!'"]);
                format!("{} {negation}{pattern}", self.generate_expression(Text, depth))
            }
            7 => {
                let [left, right] = [(); 2].map(|()| self.generate_expression(Integer, 0));
                format!("({operand}, {left}) {operator} ({first}, {right})")
            }
            8 if let Some(column) = self.pick_column(Boolean) => {
                let (spellings, operator) = (self.pick(&BOOLEANS), self.pick(&["=", "<>"]));
                let literal = self.pick_synonym(&spellings).into();
                format!("{column} {operator} {}", self.select_dialect(literal, spellings[0].into()))
            }
            9 => {
                let [left, right] = [(); 2].map(|()| self.generate_operand(Timestamp));
                let arguments = format!("{right}, {}", self.pick(&["'+1 hour'", "'-1 day'"]));
                let time = self.select_dialect(
                    format!("datetime({arguments})"),
                    format!("strftime('%Y-%m-%dT%H:%M:%S.000000Z', {arguments})"),
                );
                format!("{left} {operator} {time}")
            }
            _ => {
                let left = self.generate_expression(column_type, depth);
                let collation = self.pick_collation(column_type);
                format!("{left}{collation} {operator} {}", self.generate_expression(other_type, 0))
            }
        }
    }

    /// Returns an aggregate over the innermost scope.
    pub fn generate_aggregate(&mut self, column_type: ColumnType) -> String {
        self.generate_local(|this| {
            let argument = this.generate_operand(column_type);
            let distinct = this.pick(&["", "", "DISTINCT "]);
            let call = match (column_type, this.pick_index(5)) {
                (Integer, 0) => "count(*)".into(),
                (Integer, 1) => {
                    let counted_type = this.pick_type();
                    format!("count({distinct}{})", this.generate_operand(counted_type))
                }
                (Integer, 2) => format!("sum({distinct}{argument})"),
                (Real, 0) => format!("total({argument} ORDER BY {argument})"),
                (Real, 1) => format!("avg({})", this.generate_operand(Integer)),
                (Text, 0) if this.draw_tie(50) => {
                    format!("group_concat({argument} ORDER BY {})", this.generate_operand(Integer))
                }
                (Text, 0 | 1) => format!("group_concat({distinct}{argument} ORDER BY {argument})"),
                (Text, 2) => return format!("quote({})", this.generate_aggregate(Real)),
                _ => format!("{}({argument})", this.pick(&["min", "max"])),
            };
            match this.draw_percent(10) {
                true => format!("{call} FILTER (WHERE {})", this.generate_condition(0)),
                false => call,
            }
        })
    }

    /// Returns a window function over the innermost scope.
    pub fn generate_window_function(&mut self, column_type: ColumnType) -> String {
        self.generate_local(|this| {
            let [partition, order] = [(); 2].map(|()| {
                let term_type = this.pick_type();
                this.generate_operand(term_type)
            });
            let partition = this.pick(&[String::new(), format!("PARTITION BY {partition} ")]);
            let argument = this.generate_operand(column_type);
            let tiebreak = match this.draw_tie(30) {
                true => Some(String::new()),
                false => this.format_row_key().map(|key| format!(", {key}")),
            };
            let (call, frame) = match (column_type, this.pick_index(4), &tiebreak) {
                (Integer, 0, Some(_)) => ("row_number()".into(), ""),
                (Integer, 0 | 1, _) => (this.pick(&["rank()", "count(*)"]).into(), ""),
                (_, 2, Some(_)) => (format!("lag({argument})"), ""),
                (_, 3, Some(_)) => (format!("min({argument})"), " ROWS 1 PRECEDING"),
                _ => (format!("max({argument})"), " GROUPS BETWEEN CURRENT ROW AND 1 FOLLOWING"),
            };
            format!(
                "{call} OVER ({partition}ORDER BY {order}{}{frame})",
                tiebreak.unwrap_or_default()
            )
        })
    }
}
