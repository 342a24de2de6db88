//! Checks `README.md` and `docs/`: examples run, options exist, and relative links resolve.
//!
//! Each page is one `bash` session that starts with the README's quick start. The words after a
//! block's opening fence select what happens to it:
//!
//! | Words | The block |
//! |---|---|
//! | `sh` | Runs, and each command must succeed |
//! | `console` | Runs each `$ ` line. The lines below must equal its stdout, stderr and `[exit N]`; `...` matches any text |
//! | `sql` | Runs in the clone `first` |
//! | `sql`, `toml` or `js`, with a path as the first comment | Is written to that path |
//! | `sh requires=PROGRAM` | Runs in a separate test, which is ignored by default |
//! | `sh no_run` | Has only its options checked, like every code span |
//! | `rust` | Is a doctest of `anabranch-client` |
//! | `python`, `js` | Is run by `crates/python/tests/test_agents.py` |
//! | `text` | Is not an example |

mod session;

use std::path::Path;

use anabranch_manual::{Page, Program, Snippet, read_pages};

use self::session::run_examples;
use crate::support::Sandbox;

/// Returns a message for each defect of `page`. Its examples run after `setup`.
fn find_defects(page: &Page, setup: Option<&Snippet>) -> Vec<String> {
    let sandbox = Sandbox::new();
    let get_help =
        |path: &[&str]| sandbox.run_command(&[path, &["--help"]].concat()).expect_success().stdout;
    let program = Program {
        name: "anabranch",
        package: "anabranch-cli",
        is_implied: true,
        get_help: &get_help,
    };
    let mut defects = page.find_broken_links();
    defects.extend(program.find_unknown_options(page));
    defects.extend(run_examples(page, setup, &sandbox).err());
    defects
}

fn requires_program(snippet: &Snippet) -> bool {
    snippet.info.as_deref().is_some_and(|info| info.starts_with("sh requires="))
}

#[test]
fn the_manual_matches_the_product() {
    let mut pages = read_pages().unwrap();
    pages.iter_mut().for_each(|page| page.snippets.retain(|snippet| !requires_program(snippet)));
    check_pages(&pages);
}

#[test]
#[ignore = "needs the programs that .ci/install-drivers installs"]
fn examples_with_other_programs_run() {
    let mut pages = read_pages().unwrap();
    pages.retain(|page| {
        page.path == Path::new("README.md") || page.snippets.iter().any(requires_program)
    });
    check_pages(&pages);
}

/// Checks `pages`, the first of which is the README.
fn check_pages(pages: &[Page]) {
    let (readme, others) = pages.split_first().unwrap();
    let quick_start = readme.snippets.iter().find(|block| block.info.as_deref() == Some("sh"));
    assert!(quick_start.unwrap().text.contains("cluster up"));
    let mut defects = find_defects(readme, None);
    defects.extend(others.iter().flat_map(|page| find_defects(page, quick_start)));
    assert!(defects.is_empty(), "{}", defects.join("\n\n"));
}

#[test]
fn each_kind_of_defect_is_reported() {
    let cases = [
        ("```sh\nanabranch status\ntrue\n```", "is not inside a clone"),
        ("```console\n$ anabranch init first\nCreated a table ...\n```", "Created an empty"),
        ("```console\n$ anabranch status\nerror: ...\nhint: ...\n```", "[exit 1]"),
        ("```console\n$ anabranch status\n...\n```", "[exit 1]"),
        ("```sh\nanabranch init first\n```\n```sql\nSELECT * FROM absent;\n```", "no such table"),
        ("```sh no_run\nanabranch -C db push \\\n  --upgrade --staged\n```", "lacks --staged"),
        ("```sh\ncargo test\n```", "needs no_run"),
        ("```bash\ntrue\n```", "unknown kind of block"),
        ("`migrate check [--from DIRECTORY] [--to N]`", "lacks --to"),
        ("`remote rename NAME`", "lacks rename"),
        ("[Page](absent.md)", "absent.md does not exist"),
        ("[Heading](sql.md#absent)", "sql.md#absent does not exist"),
    ];
    for (markdown, expected) in cases {
        let defects = find_defects(&Page::parse(Path::new("docs/broken.md"), markdown), None);
        let is_expected =
            |defect: &String| defect.contains("docs/broken.md:") && defect.contains(expected);
        assert!(matches!(&defects[..], [defect] if is_expected(defect)), "{markdown}: {defects:?}");
    }
}
