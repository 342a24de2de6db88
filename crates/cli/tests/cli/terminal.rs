//! Commands on a pseudo-terminal: the shell, color, progress and control codes in stored text.

use std::fs::File;
use std::io::{Read, Write};
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;

use rustix::process::Signal;
use rustix::pty::{OpenptFlags, grantpt, openpt, ptsname, unlockpt};
use rustix::termios::{Winsize, tcsetwinsize};

use crate::support::{Process, Sandbox, wait_until};

/// A process whose stdout and stderr, and by default its stdin, are an 80-column terminal.
struct Terminal {
    process: Process,
    controller: File,
    screen: Arc<Mutex<Vec<u8>>>,
    reader: JoinHandle<()>,
}

impl Terminal {
    fn spawn(command: Command) -> Self {
        Self::spawn_with(command, |_| {})
    }

    fn spawn_with(mut command: Command, configure: impl FnOnce(&mut Command)) -> Self {
        let controller = openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY).unwrap();
        grantpt(&controller).and_then(|()| unlockpt(&controller)).unwrap();
        let size = Winsize { ws_row: 24, ws_col: 80, ws_xpixel: 0, ws_ypixel: 0 };
        tcsetwinsize(&controller, size).unwrap();
        let path = ptsname(&controller, Vec::new()).unwrap().into_string().unwrap();
        let open_device = || File::options().read(true).write(true).open(&path).unwrap();
        command
            .env("TERM", "xterm")
            .stdin(open_device())
            .stdout(open_device())
            .stderr(open_device());
        configure(&mut command);
        let process = Process::spawn(&mut command);
        let (controller, screen) = (File::from(controller), Arc::<Mutex<Vec<u8>>>::default());
        let (mut source, destination) = (controller.try_clone().unwrap(), Arc::clone(&screen));
        let reader = std::thread::spawn(move || {
            let mut buffer = [0; 4096];
            while let Ok(length @ 1..) = source.read(&mut buffer) {
                destination.lock().unwrap().extend(&buffer[..length]);
            }
        });
        Self { process, controller, screen, reader }
    }

    fn has_text(&self, expected: &str) -> bool {
        String::from_utf8_lossy(&self.screen.lock().unwrap()).contains(expected)
    }

    /// Types `keys` and waits until the output since then has each of `expected`, in order.
    #[track_caller]
    fn type_keys(&mut self, keys: &str, expected: &[&str]) {
        if !keys.is_empty() {
            self.screen.lock().unwrap().clear();
        }
        self.controller.write_all(keys.as_bytes()).unwrap();
        wait_until(&format!("{keys:?} prints {expected:?}"), || {
            let screen = String::from_utf8_lossy(&self.screen.lock().unwrap()).into_owned();
            let skip_past = |rest, text: &&str| Some(str::split_once(rest, *text)?.1);
            expected.iter().try_fold(&*screen, skip_past).is_some()
        });
    }

    /// Returns the exit status and the output.
    fn finish(self) -> (i32, String) {
        let status = self.process.wait_for_output().status.code().unwrap();
        self.reader.join().unwrap();
        let screen = String::from_utf8(self.screen.lock().unwrap().clone()).unwrap();
        (status, screen.replace("\r\n", "\n"))
    }
}

#[test]
fn the_shell_has_multiple_lines_transactions_dot_commands_and_history() {
    let sandbox = Sandbox::new();
    let clone =
        sandbox.init_clone("db", "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)");
    let mut shell = Terminal::spawn(clone.create_command(&["sql", "--color", "never"]));
    shell.type_keys("", &["main> "]);
    shell.type_keys("INSERT INTO issues VALUES (1, 'a;\r", &["\n"]);
    shell.type_keys("b');\r", &["Changed 1 row", "main> "]);
    shell.type_keys("SELECT * FROM absent;\r", &["error: no such table: absent", "main> "]);
    shell.type_keys("BEGIN; DELETE FROM issues;\r", &["main*> "]);
    shell.type_keys("ROLLBACK;\r", &["\n", "main> "]);
    shell.type_keys(".tables\r", &["issues", "main> "]);
    shell.type_keys(".schema issues\r", &["CREATE TABLE", "title", "main> "]);
    shell.type_keys(".commit Add an issue\r", &["Committed", "main> "]);
    shell.type_keys(".log --oneline\r", &["Add an issue", "main> "]);
    shell.type_keys(".mode csv\r", &["\n", "main> "]);
    shell.type_keys("SELECT id, length(title) FROM iss\t;\r", &["1,4", "main> "]);
    shell.type_keys("\x04", &[]);
    assert_eq!(shell.finish().0, 0);

    let mut shell = Terminal::spawn(clone.create_command(&["sql", "--format", "json"]));
    shell.type_keys("", &["main> "]);
    shell.type_keys("\x1b[A\r", &[r#"{"id":1,"length(title)":4}"#, "main> "]);
    let query =
        "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n FROM r) SELECT max(n) FROM r;\r";
    shell.type_keys(query, &["FROM r;", "\n"]);
    wait_until("the query is cancelled", || {
        shell.process.send_signal(Signal::INT);
        shell.has_text("cancelled")
    });
    shell.type_keys("", &["cancelled", "main> "]);
    shell.type_keys(".quit\r", &[]);
    assert_eq!(shell.finish().0, 0);
}

#[test]
fn the_shell_closes_the_files_of_each_subcommand() {
    let sandbox = Sandbox::new();
    let clone = sandbox.init_clone("db", "SELECT 1");
    let mut shell = Terminal::spawn(clone.create_command(&["sql", "--color", "never"]));
    shell.type_keys("", &["main> "]);
    let descriptor_directory = format!("/proc/{}/fd", shell.process.get_child().id());
    let [first_count, .., last_count] = [(); 3].map(|()| {
        shell.type_keys(".commit Empty\r", &["Nothing to commit", "main> "]);
        std::fs::read_dir(&descriptor_directory).unwrap().count()
    });
    assert_eq!(last_count, first_count);
}

#[test]
fn the_shell_prints_a_schema_that_recreates_itself() {
    let sandbox = Sandbox::new();
    let print_schema = |name, definitions: &str| {
        let clone = sandbox.init_clone(name, definitions);
        let mut shell = Terminal::spawn(clone.create_command(&["sql", "--color", "never"]));
        shell.type_keys("", &["main> "]);
        shell.type_keys(".schema\r", &["CREATE VIEW", "main> "]);
        shell.controller.write_all(b"\x04").unwrap();
        let screen = shell.finish().1;
        screen[screen.find("CREATE").unwrap()..=screen.rfind(';').unwrap()].to_owned()
    };
    let printed = print_schema(
        "original",
        "CREATE TABLE a (id TEXT PRIMARY KEY, \"order\" INTEGER DEFAULT 0 MERGE SUM CHECK (\"order\" >= 0));
         CREATE TABLE b (id UUID PRIMARY KEY, a_id TEXT REFERENCES a ON DELETE CASCADE,
           \"created at\" TIMESTAMP NOT NULL UNIQUE,
           CONTENT KEY id FROM (a_id, \"created at\") ORDERED BY \"created at\" ON DUPLICATE COLLAPSE);
         CREATE LOCAL TABLE c (note TEXT, \"check\" TEXT);
         CREATE VIEW v (name) AS SELECT id FROM a",
    );
    for clause in ["MERGE SUM", ">= 0", "ON DELETE CASCADE", "UNIQUE INDEX", "COLLAPSE", "LOCAL"] {
        assert!(printed.contains(clause), "{clause} is not in {printed}");
    }
    assert_eq!(print_schema("copy", &printed), printed);
}

#[test]
fn a_terminal_gets_wrapped_tables_and_color_unless_no_color_is_set() {
    let sandbox = Sandbox::new();
    let clone = sandbox.init_clone("db", "CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT)");
    clone.run_json(&["sql", &format!("INSERT INTO t VALUES (1, '{}')", "word ".repeat(20))]);
    assert!(Terminal::spawn(clone.create_command(&["diff"])).finish().1.contains("\x1b[32m+"));
    let run_without_color = |arguments| {
        let configure = |command: &mut Command| _ = command.env("NO_COLOR", "1");
        Terminal::spawn_with(clone.create_command(arguments), configure).finish().1
    };
    assert!(!run_without_color(&["diff"]).contains('\x1b'));
    let table = run_without_color(&["sql", "SELECT * FROM t"]);
    let expected = [format!(" 1 | {}", "word ".repeat(15)), format!("   | {}", "word ".repeat(5))];
    assert_eq!(table.lines().skip(2).take(2).collect::<Vec<_>>(), expected);
}

#[test]
fn a_slow_import_shows_its_rate_on_a_terminal() {
    let sandbox = Sandbox::new();
    let clone = sandbox.init_clone("db", "CREATE TABLE t (body TEXT)");
    let (input, mut pipe) = std::io::pipe().unwrap();
    let command = clone.create_command(&["import", "t", "-", "--format", "jsonl"]);
    let terminal = Terminal::spawn_with(command, |command| _ = command.stdin(input));
    let mut row_count = 0;
    wait_until("the progress bar appears", || {
        pipe.write_all(b"{\"body\": \"x\"}\n").unwrap();
        row_count += 1;
        terminal.has_text("B/s")
    });
    drop(pipe);
    assert!(terminal.finish().1.ends_with(&format!("Imported {row_count} rows into t\n")));
}

#[test]
fn stored_text_reaches_a_terminal_without_control_codes() {
    const TEXT: &str = "MARK\x1b[2J\u{9b}\x07\x7f\r\u{202e}x";
    let mut sandbox = Sandbox::new();
    sandbox.set_variable("ANABRANCH_AUTHOR", TEXT);
    // A migration file reads CR as LF, so no name can hold one.
    let name = TEXT.replace('\r', "");
    let schema = format!("CREATE TABLE \"{name}\" (id TEXT PRIMARY KEY, \"{name}\" TEXT)");
    let clone = sandbox.init_clone("db", &schema);
    let create_insert =
        |suffix| format!("INSERT INTO \"{name}\" VALUES ('{TEXT}', '{TEXT}{suffix}')");
    clone.run_json(&["switch", "-c", "other"]);
    clone.run_json(&["sql", &create_insert(1), "--commit", TEXT]);
    clone.run_json(&["switch", "main"]);
    clone.run_json(&["sql", &create_insert(2), "--commit", TEXT]);
    let (select, insert) = (format!("SELECT * FROM \"{name}\""), create_insert(3));
    let commands: [&[&str]; 11] = [
        &["sql", &select],
        &["sql", &select, "--format", "csv"],
        &["sql", &select, "--format", "json"],
        &["sql", &insert],
        &["export", &name],
        &["export", &name, "--format", "jsonl"],
        &["log"],
        &["show"],
        &["diff", "other", "main"],
        &["merge", "other"],
        &["conflicts"],
    ];
    for (arguments, option) in commands.iter().flat_map(|c| [(c, "--color=never"), (c, "--json")]) {
        let command = clone.create_command(&[*arguments, &[option]].concat());
        let (status, screen) = Terminal::spawn(command).finish();
        assert!(screen.contains("MARK") || status == 2, "{arguments:?}: {screen:?}");
        let is_control = |c: char| (c.is_control() && c != '\n') || c == '\u{202e}';
        assert!(!screen.contains(is_control), "{arguments:?}: {screen:?}");
    }
}

#[test]
fn a_misspelled_keyword_fails_the_transaction_of_the_shell() {
    let sandbox = Sandbox::new();
    let clone = sandbox.init_clone("db", "CREATE TABLE t (n INTEGER)");
    let mut shell = Terminal::spawn(clone.create_command(&["sql", "--color", "never"]));
    shell.type_keys("", &["main> "]);
    shell.type_keys("BEGIN; INSERT INTO t VALUES (1);\r", &["main*> "]);
    shell.type_keys("UPDTAE t SET n = 2;\r", &["syntax error", "main!> "]);
    shell.type_keys("COMMIT;\r", &["\n", "main> "]);
    assert_eq!(clone.query_cell("SELECT count(*) FROM t"), 0);
}

#[test]
fn the_shell_runs_each_of_the_lines_that_arrive_together() {
    let sandbox = Sandbox::new();
    let clone = sandbox.init_clone("db", "CREATE TABLE t (n INTEGER)");
    let mut shell = Terminal::spawn(clone.create_command(&["sql", "--color", "never"]));
    shell.type_keys("", &["main> "]);
    shell.type_keys(&"INSERT INTO t VALUES (1);\r".repeat(60), &["Changed 1 row"; 60]);
    assert_eq!(clone.query_cell("SELECT count(*) FROM t"), 60);
}

#[test]
fn control_c_cancels_a_statement_that_waits_for_the_lock() {
    let sandbox = Sandbox::new();
    let clone = sandbox.init_clone("db", "CREATE TABLE t (n INTEGER); INSERT INTO t VALUES (1)");
    let [mut shell, mut holder] =
        [(); 2].map(|()| Terminal::spawn(clone.create_command(&["sql", "--color", "never"])));
    holder.type_keys("", &["main> "]);
    holder.type_keys("BEGIN; SELECT anabranch_commit('Lock');\r", &["main*> "]);
    shell.type_keys("", &["main> "]);
    shell.type_keys("SELECT 6 * 7; DELETE FROM t;\r", &["(1 row)"]);
    shell.process.send_signal(Signal::INT);
    shell.type_keys("", &["cancelled"]);
    holder.type_keys("ROLLBACK;\r", &["\n", "main> "]);
    assert_eq!(clone.query_cell("SELECT count(*) FROM t"), 1);
}
