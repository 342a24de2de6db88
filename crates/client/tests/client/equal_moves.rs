//! A late commit and a newer one both move a row to another table.

use crate::scenario::run_scenario;

const COLUMNS: &str = "(id TEXT PRIMARY KEY, state TEXT, views INTEGER MERGE SUM)";
const CLOSE: &str = "UPDATE issues SET state = 'closed' WHERE id = 'a-1'";
const COPY: &str = "INSERT INTO archive SELECT * FROM issues WHERE state = 'closed'";
const DELETE: &str = "DELETE FROM issues WHERE state = 'closed'";

#[test]
fn counter_of_a_row_that_both_sides_archive_counts_once() {
    for newer in
        [format!("{CLOSE}; {COPY}; {DELETE}"), format!("{CLOSE}; {COPY}\na commit {DELETE}")]
    {
        for (first, second) in [("a", "b"), ("b", "a")] {
            for side in ["ours", "theirs"] {
                // An unattended `ours` does not discard an insert for a row that only the migration has moved.
                let choice = match (second, side) {
                    ("b", "ours") => {
                        "b stop ours => existence: archive a-1\nb resolve ours\nb sync".to_owned()
                    }
                    _ => format!("{second} choose {side}"),
                };
                let script = format!(
                    "a publish CREATE TABLE archive {COLUMNS}; {COPY}; {DELETE}
                    a commit {newer}
                    b commit {CLOSE}
                    b migrate
                    {first} sync
                    {second} sync => conflict
                    {choice}
                    remote SELECT * FROM archive => a-1|closed|10
                    remote SELECT * FROM issues => a-2|open|5"
                );
                run_scenario(
                    &format!("CREATE TABLE issues {COLUMNS}"),
                    "INSERT INTO issues VALUES ('a-1', 'open', 10), ('a-2', 'open', 5)",
                    &script,
                );
            }
        }
    }
}

#[test]
fn ours_lists_a_later_increment_of_the_archived_row() {
    let script = format!(
        "a publish CREATE TABLE archive {COLUMNS}; {COPY}; {DELETE}
        a push {CLOSE}; {COPY}; {DELETE}
        a push UPDATE archive SET views = views + 1
        b commit {CLOSE}
        b migrate
        b sync => conflict
        b finish ours => archive a-1, archive a-1 views, issues a-1
        b repeat UPDATE archive SET views = views + 1
        remote SELECT * FROM archive => a-1|closed|11"
    );
    let rows = "INSERT INTO issues VALUES ('a-1', 'open', 10)";
    run_scenario(&format!("CREATE TABLE issues {COLUMNS}"), rows, &script);
}

#[test]
fn row_that_both_sides_archive_keeps_its_earlier_children() {
    let notes = "(id TEXT PRIMARY KEY, issue TEXT REFERENCES";
    let archive = format!(
        "{COPY}; INSERT INTO archived_notes SELECT * FROM notes \
         WHERE issue IN (SELECT id FROM issues WHERE state = 'closed'); {DELETE}"
    );
    let script = format!(
        "a publish CREATE TABLE archive {COLUMNS}; CREATE TABLE archived_notes {notes} archive); {archive}
        b commit {CLOSE}
        a push {CLOSE}; {archive}
        a push INSERT INTO archived_notes VALUES ('n-2', 'a-1')
        b migrate
        b sync => conflict
        b finish ours => archive a-1, archived_notes n-1, archived_notes n-2, issues a-1, notes n-1
        b repeat INSERT INTO archived_notes VALUES ('n-2', 'a-1')
        remote SELECT * FROM archive => a-1|closed|10
        remote SELECT * FROM archived_notes => n-1|a-1, n-2|a-1"
    );
    run_scenario(
        &format!(
            "CREATE TABLE issues {COLUMNS}; CREATE TABLE notes {notes} issues ON DELETE CASCADE)"
        ),
        "INSERT INTO issues VALUES ('a-1', 'open', 10); INSERT INTO notes VALUES ('n-1', 'a-1')",
        &script,
    );
}

#[test]
fn increment_of_a_discarded_archived_row_conflicts_or_is_listed() {
    const INCREMENT: &str = "UPDATE archive SET views = views + 1";
    for ending in [
        format!(
            "\nb stop ours => existence: archive a-1
            b resolve ours
            b sync
            a commit {INCREMENT}
            a stop => existence: archive a-1
            a finish theirs => archive a-1, archive a-1 views
            a push {INCREMENT}"
        ),
        format!("; {INCREMENT}\nb finish ours => archive a-1, issues a-1\nb push {INCREMENT}"),
        format!("; {INCREMENT}\nb choose theirs"),
    ] {
        let script = format!(
            "a publish CREATE TABLE archive {COLUMNS}; {COPY}; {DELETE}
            b commit {CLOSE}
            b migrate
            a push {CLOSE}; {COPY}; {DELETE}{ending}
            remote SELECT * FROM archive => a-1|closed|11"
        );
        let rows = "INSERT INTO issues VALUES ('a-1', 'open', 10)";
        run_scenario(&format!("CREATE TABLE issues {COLUMNS}"), rows, &script);
    }
}
