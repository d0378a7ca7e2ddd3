//! What a token permits.

use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use refquorum_cluster::Credential;
use refquorum_cluster::token_id::build_token_id;
use refquorum_config::KeyFingerprint;
use refquorum_types::{ObjectId, RefName, RepositoryKey, RepositoryName, Subject};
use serde::{Deserialize, Serialize};

use super::{Operation, RefPattern, ServiceScope, WriteScope};
use crate::error::{Error, Result};

static FULL_SCOPE: LazyLock<WriteScope> =
    LazyLock::new(|| WriteScope::new(vec![RefPattern::Prefix("refs/".into())]));
static EMPTY_SCOPE: LazyLock<WriteScope> = LazyLock::new(WriteScope::default);

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claims {
    /// From [`build_token_id`]. It names the token in a revocation, and is not a secret.
    pub id: [u8; 16],
    pub expiry_unix_milliseconds: u64,
    grant: Grant,
    /// A commit that the client has. If present, it follows the other claims in the token.
    #[serde(skip)]
    pub base_oid: Option<ObjectId>,
    #[serde(skip)]
    pub extension: Extension,
    /// The admin token that has issued this one or its service token, and whose revocation ends it. Needs cluster version 8.
    #[serde(skip)]
    pub admin_id: Option<u128>,
    /// The result of `NodeContext::get_token_generation` at the issue. A value other than 0 needs cluster version 8.
    #[serde(skip)]
    pub generation: u64,
    /// The key that has verified the token.
    #[serde(skip)]
    pub(super) verifying_key: KeyFingerprint,
}

/// The claims that need cluster version 7.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Extension {
    pub subject: Option<Subject>,
    /// The branches on which the token may land changes, besides those that it may write.
    pub land_scope: WriteScope,
    /// The service token that has issued this one, and whose revocation ends it.
    pub issuer_id: Option<u128>,
    /// A push executes only on the connection of its advertisement, which stays open.
    pub is_single_connection: bool,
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
    /// Needs cluster version 7.
    Service(ServiceScope),
}

pub(crate) fn get_unix_milliseconds(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

impl Claims {
    /// `deadline` is from `NodeContext::compute_token_deadline`.
    pub fn new(grant: Grant, ttl: Duration, now: SystemTime, deadline: Option<u64>) -> Self {
        let ttl_milliseconds = u64::try_from(ttl.as_millis()).unwrap_or(u64::MAX);
        let expiry_unix_milliseconds = get_unix_milliseconds(now).saturating_add(ttl_milliseconds);
        let id =
            build_token_id(rand::random(), expiry_unix_milliseconds.div_ceil(1000), deadline).to_be_bytes();
        let (base_oid, extension, admin_id, verifying_key) = Default::default();
        Self {
            id,
            expiry_unix_milliseconds,
            grant,
            base_oid,
            extension,
            admin_id,
            generation: 0,
            verifying_key,
        }
    }

    /// Like [`Self::new`], for a token that this one issues, and that ends with its revocation. If this is a service token,
    /// the new one expires no later.
    pub fn issue_claims(
        &self,
        grant: Grant,
        ttl: Duration,
        now: SystemTime,
        compute_deadline: impl FnOnce(Duration) -> Option<u64>,
    ) -> Self {
        if self.is_admin() {
            return Self {
                admin_id: Some(self.get_id()),
                ..Self::new(grant, ttl, now, compute_deadline(ttl))
            };
        }
        let expiry_time = SystemTime::UNIX_EPOCH + Duration::from_millis(self.expiry_unix_milliseconds);
        let remaining_milliseconds = self.expiry_unix_milliseconds.saturating_sub(get_unix_milliseconds(now));
        let ttl = ttl.min(Duration::from_millis(remaining_milliseconds));
        let mut claims = Self::new(grant, ttl, now.min(expiry_time), compute_deadline(ttl));
        (claims.extension.issuer_id, claims.admin_id) = (Some(self.get_id()), self.admin_id);
        claims
    }

    pub fn get_id(&self) -> u128 {
        u128::from_be_bytes(self.id)
    }

    /// Returns the Unix time of the expiry in seconds, rounded up.
    pub fn get_expiry_time(&self) -> u64 {
        self.expiry_unix_milliseconds.div_ceil(1000)
    }

    pub fn build_credential(&self) -> Credential {
        Credential::from_token(self.get_id(), self.expiry_unix_milliseconds, self.verifying_key)
            .with_subject(self.extension.subject)
            .with_issuer(self.extension.issuer_id)
            .with_admin(self.admin_id)
            .with_generation((!self.is_admin()).then_some(self.generation))
    }

    pub fn get_repository_name(&self) -> Option<&RepositoryName> {
        match &self.grant {
            Grant::Repository { name, .. } => Some(name),
            Grant::Admin | Grant::Service(_) => None,
        }
    }

    /// Returns the key of the repository of a token for one.
    pub fn get_token_key(&self) -> Option<&RepositoryKey> {
        match &self.grant {
            Grant::Repository { key, .. } => key.as_ref(),
            Grant::Admin | Grant::Service(_) => None,
        }
    }

    /// Returns the owners all of whose repositories the token covers, or `None` for all owners.
    pub fn get_owners(&self) -> Option<&[String]> {
        match &self.grant {
            Grant::Admin => None,
            Grant::Service(scope) => scope.get_owners(),
            Grant::Repository { .. } => Some(&[]),
        }
    }

    pub fn get_kind(&self) -> &'static str {
        match self.grant {
            Grant::Admin => "admin",
            Grant::Repository { .. } => "repository",
            Grant::Service(_) => "service",
        }
    }

    pub fn is_admin(&self) -> bool {
        self.grant == Grant::Admin
    }

    pub fn check_admin(&self) -> Result<()> {
        match self.grant {
            Grant::Admin => Ok(()),
            Grant::Repository { .. } | Grant::Service(_) => {
                Err(Error::from_forbidden("this request needs an admin token"))
            }
        }
    }

    /// Passes an admin token, and a service token that has `operation` and covers `owner`, if that is given.
    pub fn check_operation(&self, operation: Operation, owner: Option<&str>) -> Result<()> {
        match &self.grant {
            Grant::Admin => Ok(()),
            Grant::Service(scope) => scope.check_operation(operation, owner),
            Grant::Repository { .. } => Err(Error::from_forbidden(format_args!(
                "this request needs an admin token, or a service token with the operation {operation}"
            ))),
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
                    "the token is for an earlier repository with the name {name}, or was issued before its rename or deletion"
                )))
            }
            _ => Ok(()),
        }
    }

    pub fn is_repository_reader(&self) -> bool {
        matches!(&self.grant, Grant::Repository { write_scope, .. } if *write_scope == *EMPTY_SCOPE)
    }

    pub fn get_write_scope(&self) -> &WriteScope {
        match &self.grant {
            Grant::Admin => &FULL_SCOPE,
            Grant::Service(scope) if scope.has_operation(Operation::Write) => &FULL_SCOPE,
            Grant::Service(_) => &EMPTY_SCOPE,
            Grant::Repository { write_scope, .. } => write_scope,
        }
    }

    pub fn estimate_scope_size(&self) -> usize {
        match &self.grant {
            Grant::Admin => 0,
            Grant::Service(scope) => scope.estimate_size(),
            Grant::Repository { write_scope, .. } => {
                write_scope.estimate_size() + self.extension.land_scope.estimate_size()
            }
        }
    }

    pub fn has_land_patterns(&self) -> bool {
        !self.extension.land_scope.get_patterns().is_empty()
    }

    /// `target` is the branch, and not its name under `refs/land/`.
    pub fn check_land(&self, target: &RefName) -> Result<()> {
        let scopes = [self.get_write_scope(), &self.extension.land_scope];
        match scopes.iter().any(|scope| scope.has_match(target.as_str())) {
            true => Ok(()),
            false => Err(Error::from_forbidden(format_args!(
                "permission denied: the token cannot land on {target}"
            ))),
        }
    }

    pub fn check_push(&self) -> Result<()> {
        match self.get_write_scope().get_patterns() {
            [] if !self.has_land_patterns() => {
                Err(Error::from_forbidden("permission denied: the token is read-only"))
            }
            _ => Ok(()),
        }
    }

    pub fn check_write(&self, name: &RefName) -> Result<()> {
        match self.get_write_scope().has_match(name.as_str()) {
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
    fn limits_an_issued_token_to_the_expiry_of_its_service_token() {
        let build_time = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        let build_grant =
            || Grant::Service(ServiceScope::new(vec!["a".into()], vec![Operation::Read]).unwrap());
        let issuer = Claims::new(build_grant(), Duration::from_secs(100), build_time(0), None);
        for (now, ttl, expected) in [(10, 20, 30), (10, 500, 100), (200, 20, 100)] {
            let claims =
                issuer.issue_claims(build_grant(), Duration::from_secs(ttl), build_time(now), |_| None);
            assert_eq!(claims.expiry_unix_milliseconds, expected * 1000, "now={now}, ttl={ttl}");
            assert_eq!(refquorum_cluster::token_id::find_expiry_time(claims.get_id()), Some(expected));
        }
    }

    #[test]
    fn rejects_a_token_that_was_issued_for_an_absent_repository() {
        let build_key = |byte| RepositoryKey::Git { object_format: Default::default(), serial: [byte; 12] };
        for (key, expected) in [(None, false), (Some(build_key(1)), true), (Some(build_key(2)), false)] {
            let (name, write_scope) =
                (RepositoryName::parse_str("a/b").unwrap(), WriteScope::new(Vec::new()));
            let claims = Claims::new(
                Grant::Repository { name, key, write_scope },
                Duration::MAX,
                SystemTime::now(),
                None,
            );
            assert_eq!(claims.check_key(&build_key(1)).is_ok(), expected, "{claims:?}");
        }
    }
}
