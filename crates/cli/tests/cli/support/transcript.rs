//! Snapshots of stdout, stderr and exit status, as transcripts of shell sessions.
//!
//! ```text
//! # A comment.
//! $ a command, which `sh` runs
//! > a further line of the command
//! a line of stdout
//! ! a line of stderr
//! [exit 3]
//! ```
//!
//! With `UPDATE_TRANSCRIPTS=1`, the tests rewrite the files instead of comparing them.

use std::path::Path;
use std::sync::LazyLock;

use regex::Regex;

use super::{Output, Sandbox};

/// What differs between runs. Test data has no time after 2025.
static VARYING_PATTERNS: LazyLock<Vec<(Regex, &str)>> = LazyLock::new(|| {
    let patterns = [
        (r"anb_[0-9a-f]{64}", "TOKEN"),
        (r"\b[0-9a-f]{64}\b", "HASH"),
        (r"(^|[^-0-9a-z])[0-9a-f]{12}\b", "${1}SHORT_HASH"),
        (
            r#"("outcome_ids":\["|"id":"|ID |outcome is |resolution is )[0-9a-f]{16}\b"#,
            "${1}OUTCOME_ID",
        ),
        (r"20(2[6-9]|[3-9][0-9])-[0-9-]{5}T[0-9:.]{15}Z", "TIME"),
        (r"\.tmp\w{6}", "SANDBOX_NAME"),
        (r"127(\.[0-9]+){3}:[0-9]+", "ADDRESS"),
        (r#"("\w*(bytes|seconds)\w*":)[0-9.e-]+"#, "${1}NUMBER"),
        (r"\b[0-9.]+ (B|KiB|MiB)\b", "SIZE"),
        (r"\b[0-9]+\.[0-9]+ s\b", "DURATION"),
    ];
    patterns.map(|(pattern, replacement)| (Regex::new(pattern).unwrap(), replacement)).into()
});

/// Runs the commands of `transcripts/NAME.txt` in `sandbox` and compares their results with it.
pub fn check_transcript(name: &str, sandbox: &Sandbox) {
    let path =
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/cli/transcripts/{name}.txt"));
    let expected = std::fs::read_to_string(&path).unwrap();
    let mut actual = String::new();
    let mut lines = expected.lines().peekable();
    while let Some(line) = lines.next() {
        if line.starts_with("# ") {
            let follows_output = actual.lines().last().is_some_and(|last| !last.starts_with("# "));
            actual += &format!("{}{line}\n", if follows_output { "\n" } else { "" });
        } else if let Some(first_line) = line.strip_prefix("$ ") {
            let mut script = first_line.to_owned();
            while let Some(continuation) = lines.next_if(|line| line.starts_with("> ")) {
                script += &format!("\n{}", &continuation[2..]);
            }
            actual += &format!("$ {}\n", script.replace('\n', "\n> "));
            let output = sandbox.run_shell(&script);
            assert!(output.status.code().is_some(), "a signal ended this:\n{actual}{output:#?}");
            actual += &format_output(&output, sandbox.get_directory());
        }
    }
    if std::env::var_os("UPDATE_TRANSCRIPTS").is_some() {
        return std::fs::write(path, actual).unwrap();
    }
    let common_count = expected.lines().zip(actual.lines()).take_while(|(a, b)| a == b).count();
    let get_excerpt = |text: &str| {
        text.lines().skip(common_count.saturating_sub(3)).take(12).collect::<Vec<_>>().join("\n")
    };
    assert!(
        actual == expected,
        "{}:{} differs\n--- expected\n{}\n--- actual\n{}",
        path.display(),
        common_count + 1,
        get_excerpt(&expected),
        get_excerpt(&actual)
    );
}

fn format_output(output: &Output, directory: &Path) -> String {
    let stderr = output.stderr.lines().map(|line| format!("! {line}"));
    let status =
        output.status.code().filter(|code| *code != 0).map(|code| format!("[exit {code}]"));
    let mask_line = |line: String| {
        let mut line = line.trim_end().replace(directory.to_str().unwrap(), "SANDBOX");
        for (pattern, replacement) in &*VARYING_PATTERNS {
            line = pattern.replace_all(&line, *replacement).into_owned();
        }
        line + "\n"
    };
    output.stdout.lines().map(str::to_owned).chain(stderr).chain(status).map(mask_line).collect()
}
