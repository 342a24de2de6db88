//! The tokens of a cluster, by hash. A token is never deleted, so an ID in the log keeps its name.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_protocol::{Role, TokenHash, TokenRecord};
use serde::{Deserialize, Serialize};

use crate::error::{Result, ServerError};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Tokens(BTreeMap<TokenHash, Arc<TokenRecord>>);

/// The fields of a [`TokenRecord`] that releases up to 0.2.0 stored.
pub(crate) type LegacyTokenRecord = (u64, String, Role, Option<u64>, Option<u64>, bool);

/// The encoding of [`Tokens`] up to checkpoint format 3.
#[derive(Deserialize)]
pub(super) struct LegacyTokens(BTreeMap<TokenHash, LegacyTokenRecord>);

pub(super) fn convert_legacy_record(legacy: LegacyTokenRecord) -> TokenRecord {
    let (id, name, role, creation_time, expiry_time, is_revoked) = legacy;
    let restrictions = Default::default();
    TokenRecord { id, name, role, creation_time, expiry_time, is_revoked, restrictions }
}

impl From<LegacyTokens> for Arc<Tokens> {
    fn from(legacy: LegacyTokens) -> Self {
        let convert = |(hash, record)| (hash, Arc::new(convert_legacy_record(record)));
        Arc::new(Tokens(legacy.0.into_iter().map(convert).collect()))
    }
}

impl Tokens {
    pub fn new(initial_token_hash: TokenHash) -> Self {
        let record = TokenRecord {
            id: 1,
            name: "initial".into(),
            role: Role::Admin,
            creation_time: None,
            expiry_time: None,
            is_revoked: false,
            restrictions: Default::default(),
        };
        Self(BTreeMap::from([(initial_token_hash, Arc::new(record))]))
    }

    pub fn find_record(&self, hash: &TokenHash) -> Option<&TokenRecord> {
        self.0.get(hash).map(Arc::as_ref)
    }

    pub fn find_by_id(&self, id: u64) -> Option<(&TokenHash, &TokenRecord)> {
        self.0.iter().find(|(_, record)| record.id == id).map(|(hash, record)| (hash, &**record))
    }

    pub fn get_next_id(&self) -> u64 {
        self.0.len() as u64 + 1
    }

    pub fn list_records(&self) -> Vec<TokenRecord> {
        let mut records: Vec<_> = self.0.values().map(|it| TokenRecord::clone(it)).collect();
        records.sort_by_key(|record| record.id);
        records
    }

    pub fn put_record(&mut self, hash: TokenHash, record: TokenRecord) {
        self.0.insert(hash, Arc::new(record));
    }

    /// Returns the token with `hash`, if it is valid at `time` and has at least `role`.
    pub fn authorize(&self, hash: &TokenHash, role: Role, time: u64) -> Result<&Arc<TokenRecord>> {
        let message = match self.0.get(hash) {
            None => "the token is not valid for this remote".to_owned(),
            Some(token) if token.is_revoked => format!("token {} is revoked", token.id),
            Some(token) if token.expiry_time.is_some_and(|expiry_time| expiry_time <= time) => {
                format!("token {} has expired", token.id)
            }
            Some(token) if token.role < role => {
                format!("token {} has role {}, but this call needs {role}", token.id, token.role)
            }
            Some(token) => return Ok(token),
        };
        Err(ServerError::refuse(ErrorCode::Unauthorized, message))
    }

    /// Returns whether an admin token other than `id` is valid, has no restrictions and never expires.
    pub fn has_other_permanent_admin(&self, id: u64) -> bool {
        let mut admins = self
            .0
            .values()
            .filter(|token| token.role == Role::Admin && token.restrictions == Default::default());
        admins.any(|token| token.id != id && !token.is_revoked && token.expiry_time.is_none())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn token_is_valid_until_its_expiry_time() {
        let hash = TokenHash([7; 32]);
        let mut tokens = Tokens::new(hash);
        let record = tokens.list_records().remove(0);
        tokens.put_record(hash, TokenRecord { expiry_time: Some(100), ..record });
        assert_eq!(tokens.authorize(&hash, Role::Admin, 99).unwrap().id, 1);
        let error = tokens.authorize(&hash, Role::Read, 100).unwrap_err();
        assert_eq!(error.to_string(), "token 1 has expired");
    }
}
