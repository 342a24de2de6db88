//! `token`: the access tokens of a remote.

use std::time::Duration;

use anabranch_protocol::{Role, TokenRecord, TokenRestrictions};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use itertools::Itertools;
use serde_json::json;

use super::remote::RemoteSelection;
use crate::context::Context;
use crate::error::Result;
use crate::quantity::{format_unix_seconds, parse_duration};

const EXAMPLES: &str = "\
Examples:
  anabranch token create --role write --name agents --expires 90d
  anabranch token create --role write --database tracker --branch 'agent-7/*' --author agent-7
  anabranch token list --url anabranch://db1:7400
  anabranch token revoke 7";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    remote: RemoteSelection,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Create a token and print it. It cannot be shown again
    Create {
        /// What the token may do
        #[arg(long, value_parser = PossibleValuesParser::new(["read", "write", "admin"]).try_map(|name| name.parse::<Role>()))]
        role: Role,
        /// The token's lifetime, such as 12h or 90d [default: unlimited]
        #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
        expires: Option<Duration>,
        /// A label for `token list`
        #[arg(long)]
        name: Option<String>,
        /// Allow only this database, for reads and writes
        #[arg(long, value_name = "NAME")]
        database: Option<String>,
        /// Allow writes only to the branches that match. `*` stands for any text. It can be repeated
        #[arg(long = "branch", value_name = "PATTERN")]
        branches: Vec<String>,
        /// Allow only new commits by this author
        #[arg(long, value_name = "NAME")]
        author: Option<String>,
    },
    /// List all tokens, without their secrets
    List,
    /// Revoke a token and close its connections
    Revoke {
        /// The ID that `token list` shows
        id: u64,
    },
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    let client = arguments.remote.connect(context)?;
    let output = &mut context.output;
    match arguments.action {
        Action::Create { role, expires, name, database, branches, author } => {
            let (name, restrictions) =
                (name.unwrap_or_default(), TokenRestrictions { database, branches, author });
            let (token, record) =
                client.create_restricted_token(role, &name, expires, restrictions)?;
            let mut object = convert_record(&record);
            object["token"] = token.as_str().into();
            output.print_json(object)?;
            output.print_line(token)?;
            output.print_hint(&format!("this is token {}; it cannot be shown again", record.id))
        }
        Action::List => {
            let tokens = client.list_tokens()?;
            output
                .print_json(json!({ "tokens": tokens.iter().map(convert_record).collect_vec() }))?;
            let rows = tokens.into_iter().map(|token| {
                let expiry = match token.expiry_time {
                    _ if token.is_revoked => "revoked".into(),
                    Some(time) => format_unix_seconds(time),
                    None => "never".into(),
                };
                let creation = token.creation_time.map(format_unix_seconds).unwrap_or_default();
                let restrictions = format_restrictions(&token.restrictions);
                [
                    token.id.to_string(),
                    token.role.to_string(),
                    token.name,
                    creation,
                    expiry,
                    restrictions,
                ]
            });
            output.print_table(["id", "role", "name", "created", "expires", "restrictions"], rows)
        }
        Action::Revoke { id } => {
            client.revoke_token(id)?;
            output.print_json(json!({ "id": id, "revoked": true }))?;
            output.print_line(format_args!("Revoked token {id}"))
        }
    }
}

fn format_restrictions(restrictions: &TokenRestrictions) -> String {
    let database = restrictions.database.iter().map(|name| format!("database {name}"));
    let branches = restrictions.branches.iter().map(|pattern| format!("branch {pattern}"));
    let author = restrictions.author.iter().map(|name| format!("author {name}"));
    database.chain(branches).chain(author).join(", ")
}

fn convert_record(record: &TokenRecord) -> serde_json::Value {
    json!({
        "id": record.id,
        "name": record.name,
        "role": record.role,
        "created_at": record.creation_time.map(format_unix_seconds),
        "expires_at": record.expiry_time.map(format_unix_seconds),
        "revoked": record.is_revoked,
        "database": record.restrictions.database,
        "branches": record.restrictions.branches,
        "author": record.restrictions.author,
    })
}
