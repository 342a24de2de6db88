//! Lets the remote of a lazy clone trace statements, so that their reads take one request.

use anabranch_mirror::ScriptScope;
use anabranch_sql::{Script, ScriptStatement, Statement};
use anabranch_table::Value;

use crate::storage::Workspace;

/// Returns the scope in which `statements` run. There is none in a full clone, or if the text of a
/// statement has the name of a local table, whose values must stay in the clone.
pub(super) fn begin_tracing(
    workspace: &Workspace,
    statements: &[Statement],
    parameters: &[Value],
) -> Option<ScriptScope> {
    workspace.stores.get_lazy_source()?;
    ScriptScope::begin(|| {
        let head = workspace.get_head();
        let schema = workspace.get_history().get_schema(head, head.get_version()).ok()?;
        let mut script = Script { statements: Vec::new(), expected_row_count: None };
        for statement in statements {
            let text = statement.text().to_lowercase();
            let mut local_tables = schema.tables.values().filter(|table| table.is_local);
            // A quote in a name is doubled in the text.
            let is_named =
                |name: &str| name.split(['"', '\'', '`']).all(|part| text.contains(part));
            if local_tables.any(|table| is_named(&table.name.to_lowercase())) {
                return None;
            }
            script.statements.extend(ScriptStatement::new(statement, parameters.to_vec()).ok());
        }
        Some(script)
    })
}
