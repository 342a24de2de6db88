//! A push with an upgrade whose earlier commits the remote refuses.

use anabranch_client::{ErrorCode, Side};

use crate::support::{Remote, SWITCH, assert_fails};

#[test]
fn migration_is_not_published_while_the_commits_before_it_conflict() {
    let migrations = [
        "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, is_kept BOOLEAN)",
        "DELETE FROM issues WHERE NOT is_kept",
    ];
    let remote = Remote::start(&migrations, "INSERT INTO issues VALUES (1, 'a', 0), (2, 'b', 0)");
    let [author, other] = ["author", "other"].map(|name| remote.create_clone(name));
    other.commit_sql("UPDATE issues SET title = 'theirs' WHERE id = 1");
    other.sync();
    author.commit_sql("UPDATE issues SET title = 'ours' WHERE id = 1");
    author.commit_sql("UPDATE issues SET is_kept = 1");
    author.migrate_to(2);
    assert_fails(author.push(SWITCH), ErrorCode::Conflict);
    assert_eq!(remote.create_clone("before").query("SELECT title FROM issues"), "theirs, b");

    author.resolve(Side::Ours, None, &[]).unwrap();
    assert_eq!(author.push(SWITCH).unwrap().upgraded_versions.len(), 1);
    assert_eq!(remote.create_clone("after").query("SELECT title FROM issues"), "ours, b");
}
