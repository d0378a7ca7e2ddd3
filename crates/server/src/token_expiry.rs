//! Decides which node confirms that a request's token has not expired, and at which step.

use std::time::Duration;

use http::HeaderMap;
use refquorum_cluster::{Credential, ExpiryRule, NodeContext};
use refquorum_git::upload_pack::ProtocolVersion;

use crate::call::{Call, get_protocol_version};
use crate::error::Result;
use crate::proxy::{CONFIRM_EXPIRY_HEADER, ProxiedResponse};
use crate::response::Response;
use crate::route::{Access, AdminScope, RepositoryRoute, Route};
use crate::token::Claims;

/// The token of a shorter upload is confirmed by the barrier that follows it.
const MIN_SLOW_UPLOAD_DURATION: Duration = Duration::from_millis(50);

fn needs_majority(route: Route<'_>, claims: &Claims) -> bool {
    match route.get_spec().access {
        Access::Public
        | Access::Admin(AdminScope::CalledNode | AdminScope::DivergedSystem | AdminScope::SystemRepair) => {
            false
        }
        Access::Admin(AdminScope::System | AdminScope::Catalog(_) | AdminScope::OpenedRepository) => true,
        Access::Repository(_) => {
            !(matches!(route, Route::Repository(_, RepositoryRoute::ListReplicas)) && claims.is_admin())
        }
    }
}

/// Returns the rule for a request that has just arrived.
pub(crate) fn select_expiry_rule(
    context: &NodeContext,
    route: Route<'_>,
    claims: &Claims,
    headers: &HeaderMap,
    hop_count: u8,
) -> ExpiryRule {
    match hop_count {
        0 if needs_majority(route, claims) => context.require_fresh_clocks(),
        0 => ExpiryRule::Estimate,
        _ if headers.contains_key(CONFIRM_EXPIRY_HEADER) => context.require_fresh_clocks(),
        _ => ExpiryRule::Unchecked,
    }
}

impl Call<'_> {
    /// Checks the token before the client gets `result`, which has had no effect.
    pub fn check_token_for_result(
        &self,
        route: Route<'_>,
        result: &Result<Response>,
    ) -> impl Future<Output = Result<()>> + use<'_> {
        let needs_confirmation = match result {
            Err(error) => error.is_rejection(),
            Ok(response) if response.extensions().get::<ProxiedResponse>().is_some() => false,
            // This route has no barrier. Git discards its credentials after a 401, so the estimate only accepts.
            Ok(_)
                if matches!(route, Route::Repository(_, RepositoryRoute::FetchDiscovery))
                    && get_protocol_version(self) == ProtocolVersion::V2 =>
            {
                let credential = self.credential.with_expiry_rule(ExpiryRule::Estimate);
                self.server.cluster.context.check_credential(credential).is_err()
            }
            Ok(_) => true,
        };
        async move {
            if needs_confirmation { self.confirm_expiry().await } else { self.check_arriving_token().await }
        }
    }

    /// Awaits `upload`, and returns the credential for the rest of its push. A push may outlast its token if three
    /// clocks have confirmed the token during the upload.
    pub async fn receive_upload<T>(&self, upload: impl Future<Output = T>) -> (T, Credential) {
        let (context, mut upload) = (&self.server.cluster.context, std::pin::pin!(upload));
        if self.credential.needs_fresh_clocks() {
            let confirmation = async {
                tokio::time::sleep(MIN_SLOW_UPLOAD_DURATION).await;
                context
                    .confirm_credential(self.credential.with_expiry_rule(context.require_fresh_clocks()))
                    .await
            };
            tokio::select! {
                biased;
                output = &mut upload => return (output, self.credential),
                Ok(()) = confirmation => {}
            }
        }
        (upload.await, self.credential.skip_expiry_checks())
    }
}
