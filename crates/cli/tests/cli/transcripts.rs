//! The sessions in `transcripts/`, which pin the output and the exit status of each command.

use crate::support::{Sandbox, check_transcript};

macro_rules! define_transcript_tests {
    ($create_sandbox:expr => $($name:ident),+) => {$(
        #[test]
        fn $name() {
            check_transcript(stringify!($name), &$create_sandbox);
        }
    )+};
}

define_transcript_tests!(Sandbox::new() => usage, sql, revisions, files, migrations);
define_transcript_tests!(Sandbox::with_cluster(1) => sync, sql_sync, claims, restrictions, upgrade, administration);
