//! Runs the code blocks of one page as one `bash` script.

use std::net::TcpListener;

use anabranch_manual::{Page, Snippet};
use itertools::Itertools;
use regex::Regex;

use crate::support::{Output, Sandbox};

/// The directory of the quick start's cluster.
const CLUSTER_DIRECTORY: &str = "remote";

struct Step<'a> {
    location: &'a str,
    script: String,
    /// Without it, any output is accepted and each command must succeed.
    expected_output: Option<String>,
}

/// Runs `setup` and the examples of `page`, if it has any, and describes the first that fails.
pub fn run_examples(page: &Page, setup: Option<&Snippet>, sandbox: &Sandbox) -> Result<(), String> {
    let mut steps: Vec<_> = page.snippets.iter().map(list_steps).flatten_ok().try_collect()?;
    if steps.is_empty() {
        return Ok(());
    }
    steps.splice(..0, setup.map(list_steps).transpose()?.unwrap_or_default());

    // The listener reserves a port, which the examples' servers use on other loopback addresses.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let replacement = format!("127.0.0.2${{1}}:{}", listener.local_addr().unwrap().port());
    let address_pattern = Regex::new(r"(?:db([0-9])|127\.0\.0\.1):[0-9]+").unwrap();
    let script = steps.iter().enumerate().map(|(index, step)| format_step(index, step)).join("");
    let script = address_pattern.replace_all(&script, replacement);
    let script = format!("trap 'set +e; kill $(jobs -pr) 2> /dev/null; wait' EXIT\n{script}");
    let node_path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/drivers/node_modules");
    let shell = Output::collect(
        sandbox.create_command("bash", &["-c", &script]).env("NODE_PATH", node_path),
    );
    sandbox.run_command(&["cluster", "down", "--data", CLUSTER_DIRECTORY]);

    for (index, Step { location, script, expected_output }) in steps.iter().enumerate() {
        let read_result = |extension| {
            std::fs::read_to_string(sandbox.get_directory().join(format!(".{index}.{extension}")))
        };
        let output = read_result("output").unwrap_or_default();
        let Ok(status) = read_result("status") else {
            return Err(format!("{location}: this failed:\n{script}\n{output}{}", shell.stderr));
        };
        if let Some(expected) =
            expected_output.as_ref().filter(|text| !is_match(text, &output, &status))
        {
            return Err(format!(
                "{location}: $ {script}--- expected\n{expected}--- actual\n{output}[exit {status}]"
            ));
        }
    }
    Ok(())
}

fn format_step(index: usize, step: &Step) -> String {
    let options = if step.expected_output.is_some() { "+e" } else { "-e" };
    format!(
        "set {options} -o pipefail\n{{\n{}}} > ~/.{index}.output 2>&1\nprintf $? > ~/.{index}.status\n",
        step.script
    )
}

fn is_match(expected: &str, output: &str, status: &str) -> bool {
    let status_line = if status == "0" { String::new() } else { format!("[exit {status}]\n") };
    let Some(expected) = expected.strip_suffix(&status_line) else { return false };
    let mut line_patterns = expected.lines().map(|line| match line.trim() {
        "..." => "(?:.*\n)*".to_owned(),
        _ => line.split("...").map(regex::escape).join(".*") + " *\n",
    });
    Regex::new(&format!("^{}$", line_patterns.join(""))).unwrap().is_match(output)
}

fn list_steps<'a>(block: &'a Snippet) -> Result<Vec<Step<'a>>, String> {
    let Snippet { location, info: Some(info), text } = block else { return Ok(Vec::new()) };
    let path_pattern = Regex::new(r"^(?:--|#|//) (\S+\.(?:sql|toml|cjs))\n").unwrap();
    let path = path_pattern.captures(text).map(|captures| captures.extract::<1>().1[0]);
    let input = format!("<<'END_OF_BLOCK'\n{text}END_OF_BLOCK\n");
    let is_development = Regex::new(r"\b(cargo|fleet|python3?) ").unwrap().is_match(text);
    let script = match (&info.split([' ', '=']).collect_vec()[..], path) {
        (["text"] | ["sh", "no_run"], _) => return Ok(Vec::new()),
        (["python" | "js"], _)
            if ["docs/python.md:", "README.md:"].iter().any(|it| location.starts_with(it)) =>
        {
            return Ok(Vec::new());
        }
        (["rust"], _) if location.starts_with("docs/library.md:") => return Ok(Vec::new()),
        (["sh" | "console"], _) if is_development => {
            return Err(format!("{location}: a build or a benchmark needs no_run after `sh`"));
        }
        (["console"], _) => return Ok(parse_transcript(location, text)),
        (["sh"] | ["sh", "requires", _], _) => text.clone(),
        (["sql" | "toml" | "js"], Some(path)) => {
            format!("mkdir -p $(dirname {path}); cat > {path} {input}")
        }
        (["sql"], None) => format!("anabranch -C first sql {input}"),
        _ => return Err(format!("{location}: {info:?} is an unknown kind of block")),
    };
    Ok(vec![Step { location, script, expected_output: None }])
}

fn parse_transcript<'a>(location: &'a str, text: &str) -> Vec<Step<'a>> {
    let mut lines = text.split_inclusive('\n').peekable();
    let mut steps = Vec::new();
    while lines.peek().is_some() {
        let command = lines.by_ref().take_while_inclusive(|line| line.ends_with("\\\n")).join("");
        let script = command.trim_start_matches("$ ").to_owned();
        let output = lines.peeking_take_while(|line| !line.starts_with("$ ")).join("");
        steps.push(Step { location, script, expected_output: Some(output) });
    }
    steps
}
