//! The type of an expression.

use anabranch_table::{ColumnType, Value};

use crate::{DATE_CAST, LOCAL_TIME_CAST};

bitflags::bitflags! {
    /// The kinds of value that an expression can have besides NULL.
    ///
    /// It is a set because SQLite lets the arms of a `CASE` or of a compound query differ. Integer
    /// arithmetic counts as INTEGER, although SQLite returns a REAL when it overflows.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct ValueType: u32 {
        /// An INTEGER.
        const INTEGER = 1;
        /// A REAL.
        const REAL = 1 << 1;
        /// A TEXT.
        const TEXT = 1 << 2;
        /// A BLOB.
        const BLOB = 1 << 3;
        /// A BOOLEAN, which SQLite holds as 0 or 1.
        const BOOLEAN = 1 << 4;
        /// A TIMESTAMP that is a `date` in PostgreSQL. Every other TIMESTAMP has this bit too.
        const DATE = 1 << 5;
        /// A JSON document, which SQLite holds as text.
        const JSON = 1 << 6;
        /// A UUID, which SQLite holds in its canonical spelling.
        const UUID = 1 << 7;
        /// The 0 or 1 of a predicate. It compares as a BOOLEAN and is returned as an INTEGER.
        const TRUTH = 1 << 8;
        /// A REAL that is `numeric` in PostgreSQL, such as `2.5`. Its ties round away from zero.
        const DECIMAL = 1 << 9;
        /// A point in time as `date()` and `datetime()` spell it.
        const DATE_TEXT = 1 << 10;
        /// Text from a date function that does not start with a year, as from `time()`.
        const DATE_PART = 1 << 11;
        /// Marks a set whose actual kind depends on data or parameters, so that none is predicted.
        const DYNAMIC = 1 << 12;
        /// Marks a value that a cast to JSON or JSONB yields, or a part of one.
        const JSON_CAST = 1 << 13;
        /// Marks those of a cast to JSONB.
        const JSONB_CAST = 1 << 14;
        /// Marks the result of `->` or `->>` with a key, on a JSON value.
        const EXTRACTED = 1 << 15;
        /// An array. Each of the first eight kinds has one of these bits.
        const ANY_ARRAY = 0xff << 16;
        /// An interval.
        const INTERVAL = 1 << 24;
        /// Marks an array of PostgreSQL's catalog whose text is like `1 2`, and whose subscripts start at 0.
        const VECTOR = 1 << 25;
        /// A TIMESTAMP that is a `timestamp` without a zone in PostgreSQL.
        const LOCAL_TIME = Self::DATE.bits() | 1 << 26;
        /// A TIMESTAMP, which SQLite holds in its canonical spelling. The union of two kinds of time is the
        /// one to which PostgreSQL promotes both.
        const TIMESTAMP = Self::LOCAL_TIME.bits() | 1 << 27;
        /// Marks an array whose elements are [`Self::DATE`].
        const DATE_ELEMENTS = 1 << 28;
        /// Marks an array whose elements are [`Self::LOCAL_TIME`].
        const LOCAL_TIME_ELEMENTS = 1 << 29;
        /// A REAL that `extract` yields or is computed from one, and that is a `numeric` without decimal digits
        /// in PostgreSQL.
        const WHOLE_FIELD = 1 << 30;
        /// Such a REAL with decimal digits, whose number a REAL does not record.
        const FRACTIONAL_FIELD = 1 << 31;

        /// The markers of the arrays whose text has other elements in PostgreSQL.
        const ZONELESS_ELEMENTS = Self::DATE_ELEMENTS.bits() | Self::LOCAL_TIME_ELEMENTS.bits();
        /// The kinds that are computed from `extract`.
        const ANY_FIELD = Self::WHOLE_FIELD.bits() | Self::FRACTIONAL_FIELD.bits();
        /// The kinds that no column has, and that SQLite holds as their text in PostgreSQL.
        const EXTENDED = Self::ANY_ARRAY.bits()
            | Self::ZONELESS_ELEMENTS.bits()
            | Self::INTERVAL.bits()
            | Self::VECTOR.bits();
        /// The markers of a value's origin, which are no kinds. An untranslated text has none.
        const MARKERS = Self::JSON_CAST.bits() | Self::JSONB_CAST.bits() | Self::EXTRACTED.bits();
        /// The kinds that are true or false.
        const ANY_BOOLEAN = Self::BOOLEAN.bits() | Self::TRUTH.bits();
        /// The kinds that SQLite holds as an integer.
        const ANY_INTEGER = Self::INTEGER.bits() | Self::ANY_BOOLEAN.bits();
        /// The kinds that SQLite holds as a floating-point number.
        const ANY_REAL = Self::REAL.bits() | Self::DECIMAL.bits() | Self::ANY_FIELD.bits();
        /// The kinds that SQLite holds as a number.
        const ANY_NUMBER = Self::ANY_INTEGER.bits() | Self::ANY_REAL.bits();
        /// The kinds that are returned as TEXT.
        const PLAIN_TEXT = Self::TEXT.bits() | Self::DATE_TEXT.bits() | Self::DATE_PART.bits();
        /// The kinds that SQLite holds as text.
        const ANY_TEXT = Self::PLAIN_TEXT.bits()
            | Self::TIMESTAMP.bits()
            | Self::JSON.bits()
            | Self::UUID.bits();
        /// A number of a kind that is known only at run time.
        const UNKNOWN_NUMBER =
            Self::INTEGER.bits() | Self::REAL.bits() | Self::DECIMAL.bits() | Self::DYNAMIC.bits();
        /// Any of SQLite's own values.
        const UNKNOWN = Self::UNKNOWN_NUMBER.bits() | Self::TEXT.bits() | Self::BLOB.bits();
    }
}

impl ValueType {
    /// Returns the type of a parameter that is bound to `value`. It separates only the values that
    /// give a statement different meanings, so that most bindings share one plan.
    pub fn from_parameter(value: &Value) -> Self {
        match value {
            Value::Integer(_) | Value::Real(_) => Self::INTEGER | Self::REAL | Self::DYNAMIC,
            Value::Boolean(_) => Self::TRUTH,
            Value::Timestamp(_) => Self::TIMESTAMP,
            Value::Uuid(_) => Self::UUID,
            Value::Json(_) => Self::JSON,
            Value::Null | Value::Text(_) | Value::Blob(_) => Self::UNKNOWN,
        }
    }

    /// Returns the type of an array of `element_type`.
    pub fn from_element_type(element_type: ColumnType) -> Self {
        let bits = Self::from(element_type).bits() << Self::ANY_ARRAY.bits().trailing_zeros();
        Self::from_bits_retain(bits) & Self::ANY_ARRAY
    }

    /// Returns the type of a cast to `type_name`, which is a name of `column_type`.
    pub(crate) fn from_cast_target(type_name: &str, column_type: ColumnType) -> Self {
        match type_name {
            DATE_CAST => Self::DATE,
            LOCAL_TIME_CAST => Self::LOCAL_TIME,
            _ => column_type.into(),
        }
    }

    /// Returns the target of a cast that yields values of this type, if one is known.
    pub(crate) fn get_cast_target(self) -> Option<&'static str> {
        match self {
            Self::DATE => Some(DATE_CAST),
            Self::LOCAL_TIME => Some(LOCAL_TIME_CAST),
            _ => self.predict_column_type().map(ColumnType::as_str),
        }
    }

    /// Returns the type of an array of values of this type, which are held as `element_type`.
    pub(crate) fn to_array(self, element_type: ColumnType) -> Self {
        Self::from_element_type(element_type)
            | match self {
                Self::DATE => Self::DATE_ELEMENTS,
                Self::LOCAL_TIME => Self::LOCAL_TIME_ELEMENTS,
                _ => Self::empty(),
            }
    }

    /// Returns the type of the elements of this array, which are held as `element_type`.
    pub(crate) fn to_element(self, element_type: ColumnType) -> Self {
        match self & Self::ZONELESS_ELEMENTS {
            Self::DATE_ELEMENTS => Self::DATE,
            Self::LOCAL_TIME_ELEMENTS => Self::LOCAL_TIME,
            _ => element_type.into(),
        }
    }

    /// Returns whether all values are of one of the kinds of TIMESTAMP.
    pub(crate) fn is_timestamp(self) -> bool {
        matches!(self, Self::DATE | Self::LOCAL_TIME | Self::TIMESTAMP)
    }

    /// Returns the type of the elements, if all values are arrays that have one.
    pub fn get_element_type(self) -> Option<ColumnType> {
        let elements = Self::from_bits_retain(
            (self & Self::ANY_ARRAY).bits() >> Self::ANY_ARRAY.bits().trailing_zeros(),
        );
        elements.get_column_type().filter(|_| self.is_only(Self::EXTENDED - Self::INTERVAL))
    }

    /// Returns whether there are values other than NULL, and all of them are of `kinds`.
    pub fn is_only(self, kinds: Self) -> bool {
        !self.is_empty() && kinds.contains(self - Self::DYNAMIC - Self::MARKERS)
    }

    /// Returns the type in which the engine returns all values, if there is one.
    pub fn get_column_type(self) -> Option<ColumnType> {
        let candidates = [
            (Self::INTEGER, ColumnType::Integer),
            (Self::PLAIN_TEXT, ColumnType::Text),
            (Self::TIMESTAMP, ColumnType::Timestamp),
            (Self::ANY_REAL, ColumnType::Real),
            (Self::ANY_BOOLEAN, ColumnType::Boolean),
            (Self::UUID, ColumnType::Uuid),
            (Self::JSON, ColumnType::Json),
            (Self::BLOB, ColumnType::Blob),
            (Self::EXTENDED, ColumnType::Text),
        ];
        self.find_candidate(&candidates).filter(|_| self != Self::TRUTH)
    }

    /// Returns a type to which a client can convert all values, if one is known.
    pub fn predict_column_type(self) -> Option<ColumnType> {
        let candidates = [
            (Self::ANY_BOOLEAN, ColumnType::Boolean),
            (Self::ANY_INTEGER, ColumnType::Integer),
            (Self::ANY_NUMBER, ColumnType::Real),
            (Self::ANY_TEXT, ColumnType::Text),
        ];
        self.get_column_type().or_else(|| self.find_candidate(&candidates))
    }

    fn find_candidate(self, candidates: &[(Self, ColumnType)]) -> Option<ColumnType> {
        let own = self - Self::MARKERS;
        let found = candidates.iter().find(|(kinds, _)| !own.is_empty() && kinds.contains(own));
        found.map(|(_, column_type)| *column_type)
    }

    /// Returns the type of arithmetic on values of this type.
    pub(crate) fn to_number(self) -> Self {
        if !Self::ANY_NUMBER.contains(self - Self::DYNAMIC) {
            Self::UNKNOWN_NUMBER
        } else if self.intersects(Self::ANY_BOOLEAN) {
            (self - Self::ANY_BOOLEAN) | Self::INTEGER
        } else {
            self
        }
    }
}

impl From<ColumnType> for ValueType {
    fn from(column_type: ColumnType) -> Self {
        match column_type {
            ColumnType::Integer => Self::INTEGER,
            ColumnType::Real => Self::REAL,
            ColumnType::Text => Self::TEXT,
            ColumnType::Blob => Self::BLOB,
            ColumnType::Boolean => Self::BOOLEAN,
            ColumnType::Timestamp => Self::TIMESTAMP,
            ColumnType::Json => Self::JSON,
            ColumnType::Uuid => Self::UUID,
        }
    }
}
