//! The checks of a restricted token that precede every handler.

use std::sync::Arc;

use anabranch_history::Commit;
use anabranch_protocol::{Change, Request, Role, SyncRequest, TokenHash, TokenRecord};
use anabranch_tree::Tree;

use super::ClientService;
use crate::authorization::authorize_token;
use crate::error::Result;
use crate::restrictions::{
    list_foreign_commits, require_author, require_known_commits, require_scope,
};
use crate::state::State;
use crate::task::run_blocking;

impl ClientService {
    /// Returns the record of the token with `hash`, unless its restrictions forbid `request`.
    pub(super) async fn check_restrictions(
        &self,
        hash: TokenHash,
        request: &Request,
    ) -> Result<Arc<TokenRecord>> {
        let find_token =
            |state: &State| authorize_token(state, hash, Role::Read).map(|it| it.token);
        let (_, token) = self.states.check_state(find_token).await?;
        require_scope(&token, request)?;
        let access = self.handlers.chunk_proofs.get_access(&token);
        let roots = match request {
            Request::Sync(path, request) => {
                self.check_authors(&token, &path.database, request).await?;
                let commits = request.commits.iter().filter(|_| access.is_restricted());
                commits.flat_map(Commit::list_trees).filter_map(|it| Tree::root_hash(&it)).collect()
            }
            Request::Change(_, Change::RestoreDatabase { root, .. }) => vec![*root],
            _ => Vec::new(),
        };
        if access.is_restricted() && !roots.is_empty() && token.role >= request.get_required_role()
        {
            self.cluster.get_leadership()?;
            run_blocking(&Arc::new(access), move |access| access.require_proven(&roots)).await?;
        }
        Ok(token)
    }

    async fn check_authors(
        &self,
        token: &Arc<TokenRecord>,
        database: &str,
        request: &SyncRequest,
    ) -> Result<()> {
        // Every field is named, so that a new way to make a commit does not compile without a check.
        let SyncRequest {
            commits,
            database_id: _,
            required_entry: _,
            clone: _,
            claim_guard: _,
            pull: _,
            receipt: _,
            root: _,
            scripts,
            // The push ignores a policy with another author, which matters only if it conflicts.
            policy: _,
            unreported_commits: _,
        } = request;
        scripts.iter().try_for_each(|scripts| require_author(token, &scripts.author))?;
        let commits = list_foreign_commits(token, commits);
        let Some(first) = commits.first() else { return Ok(()) };
        let Some(database) = self.states.read_current().await?.find_database(database)?.cloned()
        else {
            return require_author(token, &first.author);
        };
        let token = Arc::clone(token);
        run_blocking(&self.handlers.uploads.storage, move |storage| {
            require_known_commits(&storage.history, &database, &token, &commits)
        })
        .await
    }
}
