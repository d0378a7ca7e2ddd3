//! Dates new tokens and checks their expiry. See `docs/api.md`.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use super::fresh_clocks::{convert_to_microseconds, convert_to_unix_microseconds};
use crate::{Error, NodeContext, Result};

/// If three clocks differ by more, a new token waits for the other two.
const MAX_IGNORED_SKEW: Duration = Duration::from_millis(250);

/// Selects the clocks that decide whether the token of one request has expired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExpiryRule {
    /// The request may outlast its token, such as an upload that began in time.
    Unchecked,
    /// The node's [estimate](super::estimated_expiry), for routes that need no majority.
    Estimate,
    /// Three clocks that were read after the request arrived.
    FreshClocks {
        /// The node's sequence counter at the arrival. It means nothing to another node, which queries the clocks.
        #[serde(skip)]
        arrival_counter: Option<u64>,
    },
}

pub(super) fn build_expiry_error() -> Error {
    Error::InvalidToken("the token has expired".into())
}

impl NodeContext {
    /// Returns [`ExpiryRule::FreshClocks`] for a request that has just arrived.
    pub fn require_fresh_clocks(&self) -> ExpiryRule {
        ExpiryRule::FreshClocks { arrival_counter: Some(self.peek_sequence().counter) }
    }

    /// Fails if the token is known to have expired. It never waits, so only [`Self::confirm_expiry`] proves validity.
    pub fn check_expiry(&self, rule: ExpiryRule, expiry_time: SystemTime) -> Result<()> {
        match rule {
            ExpiryRule::Estimate => self.check_estimated_expiry(expiry_time),
            ExpiryRule::FreshClocks { arrival_counter: Some(counter) }
                if !self.is_quorum_before(counter, expiry_time) =>
            {
                match self.compute_time_bounds(self.raise_min_counter(counter)) {
                    Some(bounds) if bounds.min_time >= convert_to_unix_microseconds(expiry_time) => {
                        Err(build_expiry_error())
                    }
                    _ => Ok(()),
                }
            }
            ExpiryRule::Unchecked | ExpiryRule::FreshClocks { .. } => Ok(()),
        }
    }

    /// Rejects most expired tokens before their request has a barrier. [`Self::confirm_expiry`] must follow.
    pub async fn check_arriving_expiry(
        self: &Arc<Self>,
        rule: ExpiryRule,
        expiry_time: SystemTime,
    ) -> Result<()> {
        match rule {
            ExpiryRule::FreshClocks { .. } if self.get_system_time() < expiry_time => Ok(()),
            _ => self.confirm_expiry(rule, expiry_time).await,
        }
    }

    /// Succeeds only if the token is valid by `rule`. After a barrier of this node whose clocks agree, it does not wait.
    pub async fn confirm_expiry(self: &Arc<Self>, rule: ExpiryRule, expiry_time: SystemTime) -> Result<()> {
        match rule {
            ExpiryRule::Unchecked => Ok(()),
            ExpiryRule::Estimate => self.confirm_estimated_expiry(expiry_time).await,
            ExpiryRule::FreshClocks { arrival_counter } => {
                let min_counter = arrival_counter.unwrap_or_else(|| self.peek_sequence().counter);
                if self.is_quorum_before(min_counter, expiry_time) {
                    return Ok(());
                }
                Box::pin(self.query_expiry(min_counter, expiry_time)).await
            }
        }
    }

    async fn query_expiry(&self, min_counter: u64, expiry_time: SystemTime) -> Result<()> {
        let time = convert_to_unix_microseconds(expiry_time);
        let bounds =
            self.query_time_bounds(min_counter, |bounds| bounds.has_reached_time(time).is_some()).await;
        match bounds.and_then(|bounds| bounds.has_reached_time(time)) {
            Some(true) => Err(build_expiry_error()),
            Some(false) => Ok(()),
            None => Err(self.build_no_quorum_error("too few clocks agree on whether the token has expired")),
        }
    }

    /// Returns the start time of a new token: one that three clocks have reached, so that two wrong clocks cannot
    /// prolong `ttl`. Fails if they could shorten it by more than half. `rule` is that of the request for the token.
    pub async fn measure_token_time(self: &Arc<Self>, rule: ExpiryRule, ttl: Duration) -> Result<SystemTime> {
        let min_counter = match rule {
            ExpiryRule::FreshClocks { arrival_counter: Some(counter) } => counter,
            _ => self.peek_sequence().counter,
        };
        let [max_ignored_skew, max_uncertainty] = [MAX_IGNORED_SKEW, ttl / 2].map(convert_to_microseconds);
        let bounds =
            self.query_time_bounds(min_counter, |bounds| bounds.get_uncertainty() <= max_ignored_skew).await;
        let bounds =
            bounds.filter(|bounds| bounds.get_uncertainty() <= max_uncertainty).ok_or_else(|| {
                self.build_no_quorum_error(format_args!(
                    "too few clocks agree within {:?} on the time of day",
                    ttl / 2
                ))
            })?;
        Ok(SystemTime::UNIX_EPOCH + Duration::from_micros(bounds.min_time.try_into().unwrap_or(0)))
    }
}
