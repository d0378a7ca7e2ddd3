//! The authority for a request, in a form that any node can check.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use refquorum_config::{KeyFingerprint, TokenKey, TokenKeys};
use refquorum_types::{Actor, ClusterVersion, Subject};
use serde::{Deserialize, Serialize};

use crate::token_id::find_expiry_time;
use crate::{Error, ExpiryRule, NodeContext, Result};

/// The verified token of a client, or the authority of a node itself. Every write takes one, and checks it again
/// before each proposal. It holds no secret, and only a peer may supply a serialized one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential(Option<VerifiedToken>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct VerifiedToken {
    id: [u8; 16],
    expiry_unix_milliseconds: u64,
    key: KeyFingerprint,
    expiry_rule: ExpiryRule,
    #[serde(with = "refquorum_types::added_field")]
    issuer_id: Option<u128>,
    #[serde(with = "refquorum_types::added_field")]
    subject: Option<Subject>,
    #[serde(with = "refquorum_types::added_field")]
    admin_id: Option<u128>,
    /// The `token_generation` of the map under which a node has issued the token, or `None` for an admin token.
    #[serde(with = "refquorum_types::added_field")]
    generation: Option<u64>,
}

/// Identifies a token in the revocation list.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RevocationKey {
    pub id: u128,
    /// Unix seconds, rounded up.
    pub expires_at: u64,
    /// The service token whose revocation ends this token too.
    #[serde(with = "refquorum_types::added_field")]
    pub issuer_id: Option<u128>,
    /// The admin token that has issued this one or its service token, and whose revocation ends it too.
    #[serde(with = "refquorum_types::added_field")]
    pub admin_id: Option<u128>,
    /// The key that has signed the token, or `None` from a node of a release up to 0.7.0.
    #[serde(with = "refquorum_types::added_field")]
    pub signing_key: Option<KeyFingerprint>,
}

impl Credential {
    /// Returns the credential of a token whose signature the caller has verified with `key`.
    pub fn from_token(id: u128, expiry_unix_milliseconds: u64, key: KeyFingerprint) -> Self {
        Self(Some(VerifiedToken {
            id: id.to_be_bytes(),
            expiry_unix_milliseconds,
            key,
            expiry_rule: ExpiryRule::Estimate,
            issuer_id: None,
            subject: None,
            admin_id: None,
            generation: None,
        }))
    }

    /// `issuer_id` is that of the service token that has issued this one.
    #[must_use]
    pub fn with_issuer(self, issuer_id: Option<u128>) -> Self {
        Self(self.0.map(|token| VerifiedToken { issuer_id, ..token }))
    }

    /// `admin_id` is that of the admin token that has issued this one or its service token.
    #[must_use]
    pub fn with_admin(self, admin_id: Option<u128>) -> Self {
        Self(self.0.map(|token| VerifiedToken { admin_id, ..token }))
    }

    /// `generation` is the result of [`NodeContext::get_token_generation`] at the issue of the token. An admin token has none.
    #[must_use]
    pub fn with_generation(self, generation: Option<u64>) -> Self {
        Self(self.0.map(|token| VerifiedToken { generation, ..token }))
    }

    #[must_use]
    pub fn with_subject(self, subject: Option<Subject>) -> Self {
        Self(self.0.map(|token| VerifiedToken { subject, ..token }))
    }

    /// Returns the credential of a write that no client has requested, which passes every check.
    /// `server/clippy.toml` disallows it in routes.
    pub const fn for_node() -> Self {
        Self(None)
    }

    /// Returns the credential of a request that may outlast its token, such as an upload that began in time.
    /// A revocation or the removal of the key still ends it.
    #[must_use]
    pub fn skip_expiry_checks(self) -> Self {
        self.with_expiry_rule(ExpiryRule::Unchecked)
    }

    #[must_use]
    pub fn with_expiry_rule(self, expiry_rule: ExpiryRule) -> Self {
        Self(self.0.map(|token| VerifiedToken { expiry_rule, ..token }))
    }

    pub fn get_expiry_rule(&self) -> ExpiryRule {
        self.0.map_or(ExpiryRule::Unchecked, |token| token.expiry_rule)
    }

    pub fn needs_fresh_clocks(&self) -> bool {
        matches!(self.get_expiry_rule(), ExpiryRule::FreshClocks { .. })
    }

    pub(crate) fn get_revocation_key(&self) -> Option<RevocationKey> {
        self.0.as_ref().map(VerifiedToken::get_revocation_key)
    }
}

impl VerifiedToken {
    fn get_revocation_key(&self) -> RevocationKey {
        RevocationKey {
            id: u128::from_be_bytes(self.id),
            expires_at: self.expiry_unix_milliseconds.div_ceil(1000),
            issuer_id: self.issuer_id,
            admin_id: self.admin_id,
            signing_key: Some(self.key),
        }
    }

    fn get_expiry_time(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_millis(self.expiry_unix_milliseconds)
    }
}

impl NodeContext {
    /// Replaces the keys whose credentials this node accepts.
    pub fn set_token_keys(&self, keys: &TokenKeys) {
        let fingerprints = keys.get_keys().iter().map(TokenKey::compute_fingerprint).collect();
        self.key_fingerprints.store(Arc::new(fingerprints));
        self.token_keys.store(Some(Arc::new(keys.clone())));
    }

    /// Returns what a transaction records of `credential`: nothing for a node's own write, or in cluster version 6.
    pub fn build_actor(&self, credential: &Credential) -> Option<Arc<Actor>> {
        let token = credential.0.as_ref().filter(|_| self.has_version(ClusterVersion::V7))?;
        let subject = token.subject.as_ref().map(|subject| subject.as_str().into());
        Some(Arc::new(Actor::from_token(token.id, subject)))
    }

    /// Returns whether this node's list has the token or one of its issuers. After a read, that list is current.
    pub(crate) fn has_revocation(&self, key: RevocationKey) -> bool {
        let is_revoked = |id| self.is_token_revoked(id, find_expiry_time(id).unwrap_or(u64::MAX));
        // A token may outlast its admin token, so only an entry counts, and not the bounds of the pruned ones.
        let has_entry = |id| self.is_token_revoked(id, u64::MAX);
        self.is_token_revoked(key.id, key.expires_at)
            || key.issuer_id.is_some_and(is_revoked)
            || key.admin_id.is_some_and(has_entry)
    }

    /// Fails if this node's list has the token, or its keys lack that of the token. The node that has received the
    /// request checks the expiry, and also the key while this node has loaded none.
    pub(crate) fn check_forwarded_token(&self, token: Option<RevocationKey>) -> Result<()> {
        let Some(token) = token else { return Ok(()) };
        if let Some(key) = token.signing_key.filter(|_| !self.key_fingerprints.load().is_empty()) {
            self.check_key(key)?;
        }
        if self.has_revocation(token) { Err(Error::RevokedToken) } else { Ok(()) }
    }

    /// Checks `credential` against this node's keys, cluster time and revocation list. After a read, that list is
    /// current.
    pub fn check_credential(&self, credential: Credential) -> Result<()> {
        let Some(token) = &credential.0 else { return Ok(()) };
        self.complete_check(token, self.check_expiry(token.expiry_rule, token.get_expiry_time()))
    }

    /// Like [`Self::check_credential`], but asks other clocks if the token seems to have expired.
    pub async fn check_arriving_credential(self: &Arc<Self>, credential: Credential) -> Result<()> {
        let Some(token) = &credential.0 else { return Ok(()) };
        self.complete_check(
            token,
            self.check_arriving_expiry(token.expiry_rule, token.get_expiry_time()).await,
        )
    }

    /// Like [`Self::check_credential`], but proves that the token has not expired. See [`Self::confirm_expiry`].
    pub async fn confirm_credential(self: &Arc<Self>, credential: Credential) -> Result<()> {
        let Some(token) = &credential.0 else { return Ok(()) };
        self.complete_check(token, self.confirm_expiry(token.expiry_rule, token.get_expiry_time()).await)
    }

    /// Checks `credential` against this node's revocation list and its own clock. If three seats pass this after the
    /// arrival of a request, no earlier revocation covers the token, and three fresh clocks say that it is valid.
    pub(crate) fn endorses_credential(&self, credential: Credential) -> bool {
        credential.0.is_none_or(|token| {
            let has_expired = token.expiry_rule != ExpiryRule::Unchecked
                && self.get_system_time() >= token.get_expiry_time();
            !has_expired && !self.has_revocation(token.get_revocation_key())
        })
    }

    /// A revocation takes precedence over an undecided `expiry_result`.
    fn complete_check(&self, token: &VerifiedToken, expiry_result: Result<()>) -> Result<()> {
        self.membership.revocations.require_first_copy()?;
        self.check_key(token.key)?;
        token.generation.map_or(Ok(()), |generation| self.check_generation(generation))?;
        match expiry_result {
            Ok(()) | Err(Error::NoQuorum(_)) if self.has_revocation(token.get_revocation_key()) => {
                Err(Error::RevokedToken)
            }
            result => result,
        }
    }

    /// Returns the generation of the latest recovery that has ended the issued tokens, or 0.
    pub fn get_token_generation(&self) -> u64 {
        self.membership.view.load().state.map.as_ref().map_or(0, |map| map.token_generation)
    }

    /// A node that has missed a recovery reaches no majority, so it can accept a later `generation`, but not reject it.
    fn check_generation(&self, generation: u64) -> Result<()> {
        if [0, generation].contains(&self.get_token_generation()) {
            Ok(())
        } else if generation == 0 || self.require_map()?.lineage.contains(&generation) || self.is_ready() {
            Err(Error::InvalidToken("the token precedes a recovery that may have lost revocations".into()))
        } else {
            Err(self.build_no_quorum_error("the token follows a recovery that the map of this node lacks"))
        }
    }

    fn check_key(&self, key: KeyFingerprint) -> Result<()> {
        match &self.key_fingerprints.load()[..] {
            [] => Err(Error::Overloaded("the node has not loaded its token keys yet".into())),
            fingerprints if fingerprints.contains(&key) => Ok(()),
            _ => Err(Error::InvalidToken("the token is invalid".into())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{decode_value, encode_value};
    use crate::test_node::TestNode;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn checks_the_key_expiry_and_revocation_of_a_serialized_credential() {
        let (nodes, mut keys) = (TestNode::start_cluster().await, TokenKeys::generate_new());
        let (context, key) = (&nodes[1].cluster.context, keys.add_key().clone());
        context.require_cluster_time().await.unwrap();
        let check_copy = |credential: Credential| {
            let copy = decode_value(&encode_value(&credential)).unwrap();
            context.check_credential(copy).map_err(|error| error.to_string())
        };
        let [valid, expired, revoked] = [(1, u64::MAX), (2, 1000), (3, u64::MAX)]
            .map(|(id, expiry)| Credential::from_token(id, expiry, key.compute_fingerprint()));
        assert_eq!(check_copy(valid).unwrap_err(), "overloaded: the node has not loaded its token keys yet");

        context.set_token_keys(&keys);
        nodes[0].revoke_credential(revoked).await;
        assert_eq!(check_copy(valid), Ok(()));
        assert_eq!(check_copy(expired).unwrap_err(), "the token has expired");
        assert_eq!(check_copy(expired.skip_expiry_checks()), Ok(()));
        assert_eq!(check_copy(revoked.skip_expiry_checks()).unwrap_err(), "the token has been revoked");

        let other_secret = TokenKey { secret: [0; 32], ..key.clone() }.compute_fingerprint();
        let result = check_copy(Credential::from_token(1, u64::MAX, other_secret));
        assert_eq!(result.unwrap_err(), "the token is invalid");
        keys.remove_key(&key.id).unwrap();
        context.set_token_keys(&keys);
        assert_eq!(check_copy(valid.skip_expiry_checks()).unwrap_err(), "the token is invalid");
    }
}
