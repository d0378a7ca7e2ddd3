//! What a token permits.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

use refquorum_types::{ObjectId, RefName, RepositoryKey, RepositoryName};
use serde::{Deserialize, Serialize};

use super::{Operation, RefPattern, ServiceScope, WriteScope, build_unauthorized_error, redact_tokens};
use crate::error::{Error, Result};

/// A push to a name under this prefix lands on a branch. Only an admin token can write refs there.
pub(crate) const LAND_PREFIX: &str = "refs/land/";

static FULL_SCOPE: LazyLock<WriteScope> =
    LazyLock::new(|| WriteScope::new(vec![RefPattern::Prefix("refs/".into())]));
static EMPTY_SCOPE: LazyLock<WriteScope> = LazyLock::new(|| WriteScope::new(Vec::new()));
const MAX_SUBJECT_LENGTH: usize = 128;

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claims {
    /// Random. It names the token in a revocation, and is not a secret.
    pub id: [u8; 16],
    pub expiry_unix_milliseconds: u64,
    grant: Grant,
    #[serde(skip)]
    pub extension: Extension,
}

/// The claims that version 0.1.0 did not have. Unless all are absent, they follow the others in the token.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Extension {
    /// A commit that the client has.
    pub base_oid: Option<ObjectId>,
    pub subject: Option<Arc<str>>,
    /// The branches on which the token may land changes, besides those that it may write.
    pub land_scope: WriteScope,
    /// The service token that issued this one. Its revocation ends this one too.
    pub issuer_id: Option<u128>,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Grant {
    Admin,
    /// Reads the whole repository, and writes the refs in `write_scope`.
    Repository {
        name: RepositoryName,
        /// The result of `Repository::get_token_key` when the token was issued. Version 0.1.0 issued tokens
        /// with `None` for an absent repository; they are valid for none.
        key: Option<RepositoryKey>,
        write_scope: WriteScope,
    },
    Service(ServiceScope),
}

pub(crate) fn get_unix_milliseconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

fn build_admin_error() -> Error {
    Error::from_forbidden("this request needs an admin token")
}

impl Claims {
    pub fn new(grant: Grant, ttl: Duration) -> Self {
        let ttl_milliseconds = u64::try_from(ttl.as_millis()).unwrap_or(u64::MAX);
        let expiry_unix_milliseconds = get_unix_milliseconds().saturating_add(ttl_milliseconds);
        Self { id: rand::random(), expiry_unix_milliseconds, grant, extension: Extension::default() }
    }

    pub fn get_id(&self) -> u128 {
        u128::from_be_bytes(self.id)
    }

    pub fn format_id(&self) -> String {
        format!("{:032x}", self.get_id())
    }

    pub fn set_subject(&mut self, subject: Option<&str>) -> Result<()> {
        if subject.is_some_and(|text| {
            !(1..=MAX_SUBJECT_LENGTH).contains(&text.len()) || text.contains(char::is_control)
        }) {
            return Err(Error::from_invalid(format_args!(
                "subject must have 1 to {MAX_SUBJECT_LENGTH} bytes, and no control character"
            )));
        }
        self.extension.subject = subject.map(|text| redact_tokens(text).into());
        Ok(())
    }

    /// Fails unless `issuer` has every permission of this token, which then ends no later than a service token `issuer`.
    pub fn bind_to_issuer(&mut self, issuer: &Self) -> Result<()> {
        if issuer.is_admin() {
            return Ok(());
        }
        let owner = self.get_repository().ok_or_else(build_admin_error)?.get_owner();
        issuer.check_operation(Operation::IssueTokens, Some(owner))?;
        if self.check_push().is_ok() {
            issuer.check_operation(Operation::Write, Some(owner))?;
        }
        self.expiry_unix_milliseconds = self.expiry_unix_milliseconds.min(issuer.expiry_unix_milliseconds);
        self.extension.issuer_id = Some(issuer.get_id());
        Ok(())
    }

    /// Returns the ids of which any one revokes the token.
    pub fn list_revocation_ids(&self) -> [Option<u128>; 2] {
        [Some(self.get_id()), self.extension.issuer_id]
    }

    pub fn get_repository(&self) -> Option<&RepositoryName> {
        match &self.grant {
            Grant::Repository { name, .. } => Some(name),
            Grant::Admin | Grant::Service(_) => None,
        }
    }

    pub fn estimate_size(&self) -> usize {
        match &self.grant {
            Grant::Service(scope) => scope.estimate_size(),
            Grant::Admin | Grant::Repository { .. } => {
                self.get_write_scope().estimate_size() + self.extension.land_scope.estimate_size()
            }
        }
    }

    /// Passes an admin token, and a service token that has `operation`, and `owner` if that is given.
    pub fn check_operation(&self, operation: Operation, owner: Option<&str>) -> Result<()> {
        match &self.grant {
            Grant::Admin => Ok(()),
            Grant::Service(scope) => scope.check_operation(operation, owner),
            Grant::Repository { .. } => {
                Err(Error::from_forbidden("this request needs an admin token or a service token"))
            }
        }
    }

    pub fn check_expiry(&self) -> Result<()> {
        match get_unix_milliseconds() < self.expiry_unix_milliseconds {
            true => Ok(()),
            false => Err(build_unauthorized_error("the token has expired")),
        }
    }

    pub fn is_admin(&self) -> bool {
        self.grant == Grant::Admin
    }

    pub fn check_admin(&self) -> Result<()> {
        match self.is_admin() {
            true => Ok(()),
            false => Err(build_admin_error()),
        }
    }

    /// The error is the same whether or not `requested_name` exists.
    pub fn check_repository(&self, requested_name: &RepositoryName) -> Result<()> {
        match &self.grant {
            Grant::Repository { name, .. } if name != requested_name => {
                Err(Error::from_forbidden(format_args!("the token is for {name}, not for {requested_name}")))
            }
            Grant::Service(scope) => scope.check_operation(Operation::Read, Some(requested_name.get_owner())),
            Grant::Admin | Grant::Repository { .. } => Ok(()),
        }
    }

    pub fn check_key(&self, token_key: &RepositoryKey) -> Result<()> {
        match &self.grant {
            Grant::Repository { name, key, .. } if key.as_ref() != Some(token_key) => {
                Err(Error::from_forbidden(format_args!(
                    "the token is for an earlier repository with the name {name}, or was issued before its deletion"
                )))
            }
            _ => Ok(()),
        }
    }

    pub fn get_write_scope(&self) -> &WriteScope {
        match &self.grant {
            Grant::Admin => &FULL_SCOPE,
            Grant::Service(scope) if scope.has_operation(Operation::Write) => &FULL_SCOPE,
            Grant::Service(_) => &EMPTY_SCOPE,
            Grant::Repository { write_scope, .. } => write_scope,
        }
    }

    pub fn check_push(&self) -> Result<()> {
        match (self.get_write_scope().get_patterns(), self.extension.land_scope.get_patterns()) {
            ([], []) => Err(Error::from_forbidden("permission denied: the token is read-only")),
            _ => Ok(()),
        }
    }

    pub fn check_land(&self, target: &RefName) -> Result<()> {
        let scopes = [self.get_write_scope(), &self.extension.land_scope];
        match scopes.iter().any(|scope| scope.has_match(target.as_str())) {
            true => Ok(()),
            false => Err(Error::from_forbidden(format_args!(
                "permission denied: the token cannot land on {target}"
            ))),
        }
    }

    pub fn check_write(&self, name: &RefName) -> Result<()> {
        let is_reserved = name.as_str().starts_with(LAND_PREFIX) && self.grant != Grant::Admin;
        match !is_reserved && self.get_write_scope().has_match(name.as_str()) {
            true => Ok(()),
            false => {
                Err(Error::from_forbidden(format_args!("permission denied: the token cannot write {name}")))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rejects_a_token_that_was_issued_for_an_absent_repository() {
        let build_key = |byte| RepositoryKey::Git { object_format: Default::default(), serial: [byte; 12] };
        for (key, expected) in [(None, false), (Some(build_key(1)), true), (Some(build_key(2)), false)] {
            let (name, write_scope) =
                (RepositoryName::parse_str("a/b").unwrap(), WriteScope::new(Vec::new()));
            let claims = Claims::new(Grant::Repository { name, key, write_scope }, Duration::MAX);
            assert_eq!(claims.check_key(&build_key(1)).is_ok(), expected, "{claims:?}");
        }
    }
}
