//! The permission of one request.

use std::sync::Arc;

use anabranch_protocol::{Role, TokenHash, TokenRecord};

use crate::clock::get_wall_time;
use crate::error::Result;
use crate::state::{State, Tokens};

/// Proof that a token could act in a role when its request arrived.
pub(crate) struct Authorization {
    pub token: Arc<TokenRecord>,
    hash: TokenHash,
    role: Role,
    /// The tokens that it was checked against.
    tokens: Arc<Tokens>,
}

/// Fails unless `state` lets the token with `hash` act in `role` now.
pub(crate) fn authorize_token(state: &State, hash: TokenHash, role: Role) -> Result<Authorization> {
    let token = Arc::clone(state.tokens.authorize(&hash, role, get_wall_time().as_secs())?);
    Ok(Authorization { token, hash, role, tokens: Arc::clone(&state.tokens) })
}

impl Authorization {
    /// Authorizes the token again if `state` has other tokens, so that no write follows the
    /// revocation of its token in the log.
    pub fn check_revocation(&self, state: &State) -> Result<()> {
        if !Arc::ptr_eq(&self.tokens, &state.tokens) {
            authorize_token(state, self.hash, self.role)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn authorization_ends_with_a_later_revocation() {
        let hash = TokenHash([7; 32]);
        let mut state = State::new(hash);
        let authorization = authorize_token(&state, hash, Role::Write).unwrap();
        authorization.check_revocation(&state).unwrap();

        let record = TokenRecord { is_revoked: true, ..state.tokens.list_records().remove(0) };
        let other_record = TokenRecord { id: 2, ..record.clone() };
        Arc::make_mut(&mut state.tokens).put_record(TokenHash([8; 32]), other_record);
        authorization.check_revocation(&state).unwrap();

        Arc::make_mut(&mut state.tokens).put_record(hash, record);
        let error = authorization.check_revocation(&state).unwrap_err();
        assert_eq!(error.to_string(), "token 1 is revoked");
    }
}
