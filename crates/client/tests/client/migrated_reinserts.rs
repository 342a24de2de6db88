//! A row that was deleted and inserted again is another row, also across a migration that changes keys.

use crate::scenario::run_scenario;

const SCHEMA: &str = "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)";
const ROWS: &str = "INSERT INTO issues VALUES (1, 'old')";

fn list_migrations() -> [String; 4] {
    let unrelated = "a publish CREATE TABLE unrelated (id INTEGER PRIMARY KEY)";
    let rekey = "a publish ALTER TABLE issues REKEY uid FROM (id)";
    [
        unrelated.into(),
        rekey.into(),
        format!("{unrelated}\n{rekey}"),
        format!("{rekey}\n{unrelated}"),
    ]
}

#[test]
fn late_delete_conflicts_with_a_reinsert_after_a_delete_at_another_version() {
    let (unrelated, rekey) = (&list_migrations()[0], &list_migrations()[1]);
    for deletes in [
        format!("b commit DELETE FROM issues\n{unrelated}\na push DELETE FROM issues"),
        format!(
            "c commit DELETE FROM issues\n{unrelated}\nb migrate\nb commit DELETE FROM issues
            c migrate\nc sync\na sync"
        ),
    ] {
        let script = format!(
            "{deletes}
            {rekey}
            a push INSERT INTO issues (id, title) VALUES (1, 'new')
            b migrate
            b sync => conflict
            b resolve theirs
            b sync
            remote SELECT title FROM issues => new"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}
