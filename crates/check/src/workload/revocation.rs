//! Revokes tokens, and keeps using them through every node.

use std::thread::Scope;
use std::time::Duration;

use rand::rngs::StdRng;

use super::Workload;
use crate::http::create_agent;

const REVOCATION_INTERVAL: Duration = Duration::from_millis(700);
/// The cluster stores a revocation until its token expires.
const TOKEN_TTL_SECONDS: u64 = 3600;

impl Workload<'_> {
    /// The uses are open loop, so they wait in the socket of a paused node that has missed the revocation.
    pub(super) fn revoke_and_use_token<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        random: &mut StdRng,
    ) -> Duration {
        let (agent, node) = (create_agent(), self.choose_node(random));
        let remote = self.create_remote(&agent, &node, &self.probe_repository);
        if let Ok(token) = remote.issue_expiring_token(&["refs/heads/revoked/*".into()], TOKEN_TTL_SECONDS) {
            remote.use_token(&token, true);
            remote.revoke_token(&token);
            for node in self.nodes.read().iter() {
                for is_write in [false, true] {
                    let (node, token) = (node.clone(), token.clone());
                    scope.spawn(move || {
                        self.create_remote(&create_agent(), &node, &self.probe_repository)
                            .use_token(&token, is_write)
                    });
                }
            }
        }
        REVOCATION_INTERVAL
    }
}
