//! Generates queries from a grammar that knows nothing of scopes or precedence.
//!
//! Names come from a small set, so they often hide one another, are ambiguous or are absent.

use rand::prelude::*;

/// The depth of rules below which only the first alternative of a recursive rule is taken.
const MAX_DEPTH: usize = 9;

/// Returns the alternatives of a rule, separated by ` ; `. `<rule>` is a reference.
fn get_alternatives(rule: &str) -> &'static str {
    match rule {
        "query" => {
            "<select> ; <select> <order> ; <select> <order> ; <with> <select> <order> ; \
             <single> <compound> <single> <order> ; <select> <compound> <select> <order> ; \
             VALUES ( <literal> , <literal> ) , ( <literal> , <expression> )"
        }
        "with" => {
            "WITH <table> AS ( <query> ) ; WITH <table> ( a ) AS MATERIALIZED ( <single> ) ; \
             WITH t AS ( <query> ) , u AS NOT MATERIALIZED ( <query> ) ; \
             WITH RECURSIVE t ( a , b ) AS ( SELECT 1 , <literal> UNION SELECT a + 1 , <expression> FROM t WHERE a < 3 )"
        }
        "select" => {
            "SELECT <output> FROM <from> ; SELECT <output> , <output> FROM <from> <filter> ; \
             SELECT * FROM <from> <filter> ; SELECT DISTINCT <output> FROM <from> <filter> ; \
             SELECT <expression> <alias> ; \
             SELECT a <alias> , <aggregate> <alias> FROM <from> GROUP BY <term> <having> ; \
             SELECT <aggregate> <alias> FROM <from> <filter> ; \
             SELECT a , <windowed> OVER <window> <alias> FROM <from> WINDOW x AS ( PARTITION BY <column> ) , y AS ( x ORDER BY a )"
        }
        "single" => {
            "SELECT <column> <alias> FROM <from> ; SELECT <expression> <alias> FROM <from> <filter> ; \
             SELECT <aggregate> FROM <from> <filter> ; SELECT <expression> <alias>"
        }
        "output" => "<column> ; <expression> <alias> ; <expression> <alias> ; * ; <table> . *",
        "alias" => " ; AS <name> ; <name> ; AS <name> ; AS 'a'",
        "filter" => " ; WHERE <expression> ; WHERE <column> <comparison> <literal>",
        "having" => " ; HAVING <expression> ; HAVING <aggregate> > 1",
        "order" => {
            " ; ORDER BY <term> <direction> <limit> ; ORDER BY <term> COLLATE nocase , <term> DESC <limit>"
        }
        "term" => "1 ; 1 ; 2 ; <name> ; <name> ; <column> ; <expression>",
        "direction" => " ; ASC ; DESC ; NULLS LAST ; DESC NULLS FIRST",
        "limit" => {
            " ; LIMIT 2 ; LIMIT 1 , 2 ; LIMIT 1 OFFSET 2 ; LIMIT ( SELECT count ( * ) FROM u )"
        }
        "compound" => "UNION ALL ; UNION ; INTERSECT ; EXCEPT",
        "from" => "<table> ; <item> ; <item> ; <item> <join> ; <item> <join> <join>",
        // SQLite expands `*` to the wrong columns if joins have the alias of a table inside them.
        "join" => {
            "<kind> <item> USING ( a ) ; <kind> <item> USING ( a ) ; NATURAL <kind> <item> ; , <item> ; \
             <kind> <item> USING ( b , a ) ; <kind> <item> ON <expression> ; \
             <kind> ( t <kind> u USING ( a ) ) AS x USING ( a )"
        }
        "kind" => "JOIN ; LEFT JOIN ; RIGHT OUTER JOIN ; FULL JOIN ; CROSS JOIN",
        "item" => {
            "<table> ; <table> ; <table> ; <table> AS <table> ; main . <table> ; ( <query> ) ; \
             ( <query> ) <table> ; ( <item> <join> ) ; \
             ( SELECT value AS a FROM json_each ( json_array ( 1 , <expression> ) ) )"
        }
        "expression" => {
            "<column> ; <column> ; <column> ; <literal> ; <literal> ; <operation> ; <operation> ; \
             <operation> ; <subquery>"
        }
        "operation" => {
            "<literal> <binary> <literal> ; <expression> <binary> <expression> ; \
             <expression> <comparison> <expression> ; <prefix> <expression> ; <expression> <suffix> ; \
             ( <expression> ) ; coalesce ( <expression> , <expression> ) ; CAST ( <expression> AS <type> ) ; \
             CASE WHEN <expression> THEN <expression> END ; \
             CASE <expression> WHEN <literal> THEN <literal> WHEN 2 THEN 3 ELSE <expression> END ; \
             ( <expression> , <literal> ) <comparison> ( <literal> , <expression> )"
        }
        "subquery" => {
            "( <single> ) ; ( <single> <order> ) ; EXISTS ( <query> ) ; <expression> IN ( <single> ) ; \
             <column> NOT IN ( ( <single> ) ) ; ( <with> <single> ) ; \
             ( <column> , <literal> ) IN ( SELECT <column> , <column> FROM <from> )"
        }
        "chain" => {
            "<literal> ; <chain> <binary> <chain> ; <chain> <comparison> <chain> ; <prefix> <chain> ; \
             <chain> <suffix> ; <chain> NOT BETWEEN <chain> AND <chain> ; <literal> ; <literal> ; \
             ( <chain> LIKE <literal> || <literal> ESCAPE 1 + 1 ) ; ( <chain> )"
        }
        "aggregate" => {
            "<windowed> ; <windowed> ; count ( DISTINCT <column> ) ; group_concat ( a ORDER BY a DESC )"
        }
        "windowed" => {
            "count ( * ) ; max ( <column> ) ; sum ( <expression> ) ; count ( ) FILTER ( WHERE <expression> )"
        }
        "window" => {
            "( ) ; x ; y ; ( y GROUPS 1 PRECEDING EXCLUDE CURRENT ROW ) ; \
             ( ORDER BY <column> DESC RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING )"
        }
        "binary" => "+ ; - ; * ; / ; % ; || ; & ; | ; << ; >> ; AND ; OR ; LIKE ; NOT GLOB",
        "comparison" => {
            "= ; == ; <> ; < ; >= ; IS ; IS NOT ; IS DISTINCT FROM ; IS NOT DISTINCT FROM"
        }
        "prefix" => "- ; + ; ~ ; NOT",
        "suffix" => {
            "ISNULL ; NOTNULL ; NOT NULL ; COLLATE nocase ; IN ( 1 , 'x' ) ; NOT IN ( 2 ) ; IS TRUE ; \
             IS NOT FALSE ; BETWEEN 1 AND 2"
        }
        "type" => "INTEGER ; TEXT ; DOUBLE PRECISION ; VARCHAR ( 5 )",
        "literal" => "1 ; 2 ; 3 ; 2.5 ; '2' ; 'x' ; 'X' ; 'it''s' ; NULL ; TRUE ; false",
        "column" => {
            "<name> ; <name> ; <name> ; <name> ; <name> ; <name> ; <table> . <name> ; <table> . <name> ; x . <name>"
        }
        "name" => "a ; a ; a ; a ; A ; \"a\" ; b ; b ; [b] ; c ; d",
        "table" => "t ; t ; u ; u ; v ; w",
        _ => panic!("the grammar has no rule {rule}"),
    }
}

/// Appends the tokens of a random expansion of `phrase` to `tokens`.
pub fn expand_phrase(
    random: &mut StdRng,
    phrase: &'static str,
    depth: usize,
    tokens: &mut Vec<&'static str>,
) {
    for word in phrase.split_whitespace() {
        let rule = word.strip_prefix('<').and_then(|rest| rest.strip_suffix('>'));
        let Some(alternatives) = rule.filter(|rule| !rule.is_empty()).map(get_alternatives) else {
            tokens.push(word);
            continue;
        };
        let count = if depth >= MAX_DEPTH && alternatives.contains("> ") { 1 } else { usize::MAX };
        let alternative = alternatives.split(" ; ").take(count).choose(random).unwrap();
        expand_phrase(random, alternative, depth + 1, tokens);
    }
}
