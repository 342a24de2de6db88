//! SQLite's keywords.

/// Where a keyword can be a name without quotes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum KeywordClass {
    /// Nowhere.
    Reserved,
    /// Everywhere but as an alias without `AS`, because it can follow a table in a FROM clause.
    Join,
    /// Wherever the grammar does not expect the keyword.
    Contextual,
}

/// Returns whether `word` is one of SQLite's keywords, ignoring case.
pub fn is_keyword(word: &str) -> bool {
    classify_keyword(word).is_some()
}

pub(crate) fn classify_keyword(word: &str) -> Option<KeywordClass> {
    let mut buffer = [0; "CURRENT_TIMESTAMP".len()];
    let upper_case = buffer.get_mut(..word.len())?;
    upper_case.copy_from_slice(word.as_bytes());
    upper_case.make_ascii_uppercase();
    Some(match &*upper_case {
        b"ADD" | b"ALL" | b"ALTER" | b"AND" | b"AS" | b"AUTOINCREMENT" | b"BETWEEN" | b"CASE"
        | b"CHECK" | b"COLLATE" | b"COMMIT" | b"CONSTRAINT" | b"CREATE" | b"DEFAULT"
        | b"DEFERRABLE" | b"DELETE" | b"DISTINCT" | b"DROP" | b"ELSE" | b"ESCAPE" | b"EXCEPT"
        | b"EXISTS" | b"FOREIGN" | b"FROM" | b"GROUP" | b"HAVING" | b"IN" | b"INDEX"
        | b"INSERT" | b"INTERSECT" | b"INTO" | b"IS" | b"ISNULL" | b"JOIN" | b"LIMIT" | b"NOT"
        | b"NOTHING" | b"NOTNULL" | b"NULL" | b"ON" | b"OR" | b"ORDER" | b"PRIMARY"
        | b"REFERENCES" | b"RETURNING" | b"SELECT" | b"SET" | b"TABLE" | b"THEN" | b"TO"
        | b"TRANSACTION" | b"UNION" | b"UNIQUE" | b"UPDATE" | b"USING" | b"VALUES" | b"WHEN"
        | b"WHERE" => KeywordClass::Reserved,
        b"CROSS" | b"FULL" | b"INDEXED" | b"INNER" | b"LEFT" | b"NATURAL" | b"OUTER" | b"RIGHT" => {
            KeywordClass::Join
        }
        b"ABORT" | b"ACTION" | b"AFTER" | b"ALWAYS" | b"ANALYZE" | b"ASC" | b"ATTACH"
        | b"BEFORE" | b"BEGIN" | b"BY" | b"CASCADE" | b"CAST" | b"COLUMN" | b"CONFLICT"
        | b"CURRENT" | b"CURRENT_DATE" | b"CURRENT_TIME" | b"CURRENT_TIMESTAMP" | b"DATABASE"
        | b"DEFERRED" | b"DESC" | b"DETACH" | b"DO" | b"EACH" | b"END" | b"EXCLUDE"
        | b"EXCLUSIVE" | b"EXPLAIN" | b"FAIL" | b"FILTER" | b"FIRST" | b"FOLLOWING" | b"FOR"
        | b"GENERATED" | b"GLOB" | b"GROUPS" | b"IF" | b"IGNORE" | b"IMMEDIATE" | b"INITIALLY"
        | b"INSTEAD" | b"KEY" | b"LAST" | b"LIKE" | b"MATCH" | b"MATERIALIZED" | b"NO"
        | b"NULLS" | b"OF" | b"OFFSET" | b"OTHERS" | b"OVER" | b"PARTITION" | b"PLAN"
        | b"PRAGMA" | b"PRECEDING" | b"QUERY" | b"RAISE" | b"RANGE" | b"RECURSIVE" | b"REGEXP"
        | b"REINDEX" | b"RELEASE" | b"RENAME" | b"REPLACE" | b"RESTRICT" | b"ROLLBACK" | b"ROW"
        | b"ROWS" | b"SAVEPOINT" | b"TEMP" | b"TEMPORARY" | b"TIES" | b"TRIGGER" | b"UNBOUNDED"
        | b"VACUUM" | b"VIEW" | b"VIRTUAL" | b"WINDOW" | b"WITH" | b"WITHOUT" => {
            KeywordClass::Contextual
        }
        _ => return None,
    })
}
