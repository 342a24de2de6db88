//! The operators and modifiers that the syntax tree and the resolved tree share.

use anabranch_table::ColumnType;

/// An operator. A negated form such as `NOT IN` is [`Self::Not`] around the plain form, and
/// `x ISNULL` is `x IS NULL`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operator {
    /// `a OR b`.
    Or,
    /// `a AND b`.
    And,
    /// `NOT a`.
    Not,
    /// `a = b`.
    Equal,
    /// `a <> b`.
    NotEqual,
    /// `a IS b`. The truth test `a IS TRUE` resolves to `(NOT a) IS 0`.
    Is,
    /// `a IS NOT b`.
    IsNot,
    /// `a < b`.
    Less,
    /// `a <= b`.
    LessOrEqual,
    /// `a > b`.
    Greater,
    /// `a >= b`.
    GreaterOrEqual,
    /// `a BETWEEN b AND c`.
    Between,
    /// `a IN (b, ...)`.
    InList,
    /// `a IN b`, where `b` is a [`SubqueryKind::Set`].
    InQuery,
    /// `a LIKE b [ESCAPE c]`.
    Like,
    /// `a ILIKE b [ESCAPE c]`, which no resolved tree has.
    CaseInsensitiveLike,
    /// `a ~ b`, which no resolved tree has.
    PosixRegexp,
    /// `a GLOB b`.
    Glob,
    /// `a REGEXP b`.
    Regexp,
    /// `a & b`.
    BitAnd,
    /// `a | b`.
    BitOr,
    /// `a << b`.
    ShiftLeft,
    /// `a >> b`.
    ShiftRight,
    /// `a + b`.
    Add,
    /// `a - b`.
    Subtract,
    /// `a * b`.
    Multiply,
    /// `a / b`.
    Divide,
    /// `a % b`.
    Remainder,
    /// `a || b`.
    Concatenate,
    /// `a -> b`.
    ExtractJson,
    /// `a ->> b`.
    ExtractValue,
    /// `-a`.
    Negate,
    /// `+a`.
    Plus,
    /// `~a`.
    BitNot,
    /// The row value `(a, b, ...)`.
    Row,
    /// `CASE`. The operands are the base, each condition with its result, and the `ELSE` result.
    Case {
        /// Whether an expression follows the keyword `CASE`.
        has_base: bool,
    },
    /// SQLite's lenient `CAST` to INTEGER, REAL, TEXT or BLOB.
    Cast(ColumnType),
    /// The canonical form of the operand if it spells a value of the type, and otherwise the
    /// operand. The resolver adds it where text meets a TIMESTAMP, a UUID or a BOOLEAN.
    Normalize(ColumnType),
    /// A `USING` column of a FULL JOIN: the first operand that is not NULL, with the affinity of
    /// the first operand.
    MergedColumn,
}

/// How tightly an operator binds, as in SQLite's grammar. Binary operators associate to the left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Precedence {
    Lowest,
    Or,
    And,
    Not,
    Equality,
    Order,
    Bitwise,
    Sum,
    Product,
    Concatenation,
    Collate,
    Prefix,
    /// `::`, and whatever is delimited on both sides.
    Primary,
}

impl Operator {
    /// Returns the spelling of a prefix or infix operator, and its precedence.
    pub(crate) fn get_syntax(self) -> (&'static str, Precedence) {
        match self {
            Self::Or => ("OR", Precedence::Or),
            Self::And => ("AND", Precedence::And),
            Self::Not => ("NOT", Precedence::Not),
            Self::Equal => ("=", Precedence::Equality),
            Self::NotEqual => ("<>", Precedence::Equality),
            Self::Is => ("IS", Precedence::Equality),
            Self::IsNot => ("IS NOT", Precedence::Equality),
            Self::Between => ("BETWEEN", Precedence::Equality),
            Self::InList | Self::InQuery => ("IN", Precedence::Equality),
            Self::Like | Self::CaseInsensitiveLike => ("LIKE", Precedence::Equality),
            Self::Glob => ("GLOB", Precedence::Equality),
            Self::Regexp | Self::PosixRegexp => ("REGEXP", Precedence::Equality),
            Self::Less => ("<", Precedence::Order),
            Self::LessOrEqual => ("<=", Precedence::Order),
            Self::Greater => (">", Precedence::Order),
            Self::GreaterOrEqual => (">=", Precedence::Order),
            Self::BitAnd => ("&", Precedence::Bitwise),
            Self::BitOr => ("|", Precedence::Bitwise),
            Self::ShiftLeft => ("<<", Precedence::Bitwise),
            Self::ShiftRight => (">>", Precedence::Bitwise),
            Self::Add => ("+", Precedence::Sum),
            Self::Subtract => ("-", Precedence::Sum),
            Self::Multiply => ("*", Precedence::Product),
            Self::Divide => ("/", Precedence::Product),
            Self::Remainder => ("%", Precedence::Product),
            Self::Concatenate => ("||", Precedence::Concatenation),
            Self::ExtractJson => ("->", Precedence::Concatenation),
            Self::ExtractValue => ("->>", Precedence::Concatenation),
            Self::Negate => ("-", Precedence::Prefix),
            Self::Plus => ("+", Precedence::Prefix),
            Self::BitNot => ("~", Precedence::Prefix),
            Self::Row
            | Self::Case { .. }
            | Self::Cast(_)
            | Self::Normalize(_)
            | Self::MergedColumn => ("", Precedence::Primary),
        }
    }

    /// Returns whether the operator compares its first operand with each of the others.
    pub fn is_comparison(self) -> bool {
        matches!(self.get_syntax().1, Precedence::Equality | Precedence::Order)
            && !matches!(
                self,
                Self::Like
                    | Self::CaseInsensitiveLike
                    | Self::Glob
                    | Self::Regexp
                    | Self::PosixRegexp
            )
    }
}

/// What an expression takes from a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SubqueryKind {
    /// Its first row, which is a row value if it has several columns.
    Scalar,
    /// Whether it has a row.
    Exists,
    /// All rows, as the right operand of [`Operator::InQuery`].
    Set,
    /// Its first row, as the values of `SET (a, b) = (SELECT ...)`. This is one result column of
    /// the outermost SELECT, and the engine returns one value for each column of the subquery.
    Assignment,
}

/// The operator between two arms of a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CompoundOperator {
    /// `UNION ALL`.
    UnionAll,
    /// `UNION`.
    Union,
    /// `INTERSECT`.
    Intersect,
    /// `EXCEPT`.
    Except,
}

/// The operator between two items of a FROM clause.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinKind {
    /// `JOIN` or a comma.
    Inner,
    /// `CROSS JOIN`, an inner join whose operands SQLite does not reorder.
    Cross,
    /// `LEFT JOIN`.
    Left,
    /// `RIGHT JOIN`.
    Right,
    /// `FULL JOIN`.
    Full,
}

impl JoinKind {
    /// Returns whether a row of the left operand is kept without a match.
    pub fn keeps_left_rows(self) -> bool {
        matches!(self, Self::Left | Self::Full)
    }

    /// Returns whether a row of the right operand is kept without a match.
    pub fn keeps_right_rows(self) -> bool {
        matches!(self, Self::Right | Self::Full)
    }
}

/// The operation of a DML statement. `REPLACE` is an `Insert`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DmlVerb {
    /// `INSERT` or `REPLACE`.
    Insert,
    /// `UPDATE`.
    Update,
    /// `DELETE`.
    Delete,
}

/// What happens to a row that violates NOT NULL, CHECK or a unique key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConflictPolicy {
    /// The statement fails and changes nothing.
    Abort,
    /// The row is skipped.
    Ignore,
    /// The rows that hold its unique keys are deleted first.
    Replace,
}

/// A term of `ORDER BY`.
#[derive(Clone, Debug, PartialEq)]
pub struct SortTerm<E> {
    /// The sort key.
    pub expression: E,
    /// Whether it has `DESC`.
    pub is_descending: bool,
    /// Whether NULL sorts first, which is the default in ascending order.
    pub has_nulls_first: bool,
}

impl<E> SortTerm<E> {
    /// Returns a term that sorts by `expression` in the direction of this one.
    pub(crate) fn with_expression<T>(&self, expression: T) -> SortTerm<T> {
        let Self { is_descending, has_nulls_first, .. } = *self;
        SortTerm { expression, is_descending, has_nulls_first }
    }
}

/// The frame of a window.
#[derive(Clone, Debug, PartialEq)]
pub struct Frame<E> {
    /// What the offsets count.
    pub unit: FrameUnit,
    /// The start and the end.
    pub bounds: [FrameBound<E>; 2],
    /// The keywords after `EXCLUDE`.
    pub exclusion: Option<&'static str>,
}

/// What the offsets of a [`Frame`] count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameUnit {
    /// `ROWS`.
    Rows,
    /// `RANGE`.
    Range,
    /// `GROUPS`.
    Groups,
}

/// One end of a [`Frame`].
#[derive(Clone, Debug, PartialEq)]
pub struct FrameBound<E> {
    /// The expression before `keywords`.
    pub offset: Option<E>,
    /// For example `PRECEDING`, `CURRENT ROW` or `UNBOUNDED FOLLOWING`.
    pub keywords: &'static str,
}

/// An enumeration whose values the parser reads, and the printer writes, as fixed keywords.
pub(crate) trait Keywords: Copy + PartialEq + 'static {
    /// Each spelling with its value. A spelling precedes those that are a prefix of it.
    const SPELLINGS: &[(&str, Self)];

    fn get_keywords(self) -> &'static str {
        let entry = Self::SPELLINGS.iter().find(|(_, value)| *value == self);
        entry.expect("every value has a spelling").0
    }
}

impl Keywords for CompoundOperator {
    const SPELLINGS: &[(&str, Self)] = &[
        ("UNION ALL", Self::UnionAll),
        ("UNION", Self::Union),
        ("INTERSECT", Self::Intersect),
        ("EXCEPT", Self::Except),
    ];
}

impl Keywords for FrameUnit {
    const SPELLINGS: &[(&str, Self)] =
        &[("ROWS", Self::Rows), ("RANGE", Self::Range), ("GROUPS", Self::Groups)];
}

impl Keywords for ConflictPolicy {
    const SPELLINGS: &[(&str, Self)] =
        &[("ABORT", Self::Abort), ("IGNORE", Self::Ignore), ("REPLACE", Self::Replace)];
}
