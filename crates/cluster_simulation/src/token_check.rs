//! A client that compares the nodes' decisions on tokens with what their clocks show.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::{Duration, SystemTime};

use refquorum_cluster::{Credential, Error};
use refquorum_types::{QUORUM_SIZE, RepositoryName};
use tokio::time::{Instant, sleep};

use crate::clocks::{count_clock_changes, get_true_time, read_clock};
use crate::operator::run_command;
use crate::random::{choose_item, sample_bool, sample_duration, sample_number};
use crate::simulation::Simulation;
use crate::workload::REPOSITORY_NAMES;

const TTLS: [Duration; 3] = [Duration::from_secs(1), Duration::from_hours(1), Duration::from_hours(30 * 24)];
const MAX_REQUEST_INTERVAL: Duration = Duration::from_secs(1);
/// No client revokes this token.
const VALID_TOKEN_ID: u128 = u128::MAX;

#[derive(Clone, Copy, Debug)]
struct RevokedToken {
    id: u128,
    expires_at: u64,
    period_index: Option<usize>,
}

#[derive(Default)]
pub struct TokenCheck {
    revoked_tokens: RefCell<Vec<RevokedToken>>,
}

fn convert_to_unix_seconds(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).expect("the true time follows the epoch").as_secs()
}

impl Simulation {
    pub async fn run_token_client(self: Rc<Self>) {
        loop {
            sleep(Duration::from_millis(10) + sample_duration(MAX_REQUEST_INTERVAL)).await;
            if !self.workload.is_running.get() {
                continue;
            } else if sample_bool(0.1) {
                self.revoke_new_token().await;
                self.check_revocations().await;
            } else {
                self.check_token_times().await;
            }
        }
    }

    /// Checks the expiry of a token and dates a new one, after a barrier or without one.
    async fn check_token_times(&self) {
        let (ttl, has_barrier, machine) = (choose_item(&TTLS), sample_bool(0.8), self.choose_machine());
        let expiry_time = if sample_bool(0.5) { get_true_time() + ttl } else { get_true_time() - ttl };
        let start_times = Vec::from_iter(self.scenario.node_names.iter().map(|name| read_clock(name)));
        let (started_at, change_count) = (Instant::now(), count_clock_changes());
        let request = run_command(&machine, async move |cluster| {
            let (context, rule) = (&cluster.context, cluster.context.require_fresh_clocks());
            if has_barrier {
                let name = RepositoryName::parse_str(REPOSITORY_NAMES[0]).expect("the name is valid");
                cluster.repositories.open_repository(&name, 0).await?.confirm_root().await?;
            }
            Ok((context.confirm_expiry(rule, expiry_time).await, context.measure_token_time(rule, ttl).await))
        });
        let Ok((verdict, issue_time)) = request.await else { return };
        if count_clock_changes() != change_count {
            return;
        }
        let require_quorum = |event: &str, predicate: &dyn Fn(SystemTime) -> bool| {
            self.count_event(format!("token {event}"));
            if start_times.iter().filter(|time| predicate(**time)).count() < QUORUM_SIZE {
                self.report_violation(format!(
                    "tokens: {event} by {} without three clocks: expiry_time={expiry_time:?}, \
                     issue_time={issue_time:?}, start_times={start_times:?}",
                    machine.name
                ));
            }
        };
        match verdict {
            Ok(()) => require_quorum("accepted", &|time| time < expiry_time),
            Err(Error::InvalidToken(_)) => {
                require_quorum("rejected", &|time| time + started_at.elapsed() >= expiry_time)
            }
            Err(_) => self.count_event("token refused"),
        }
        if let Ok(issue_time) = issue_time {
            require_quorum("issued", &|time| time + started_at.elapsed() >= issue_time);
        }
    }

    async fn revoke_new_token(&self) {
        let (id, expires_at) =
            (sample_number().into(), convert_to_unix_seconds(get_true_time() + choose_item(&TTLS)));
        let (period_index, machine) = (self.recorder.borrow().get_period_index(), self.choose_machine());
        let revocation = run_command(&machine, async move |cluster| {
            cluster.membership.revoke_tokens(Credential::for_node(), &[(id, expires_at)], false).await
        });
        if revocation.await.is_ok() && period_index.is_some() {
            self.token_check.revoked_tokens.borrow_mut().push(RevokedToken { id, expires_at, period_index });
        }
    }

    /// After a barrier, a node's list must revoke each revoked token, and no other that is valid in true time.
    async fn check_revocations(&self) {
        let (mut tokens, machine) = (self.token_check.revoked_tokens.borrow().clone(), self.choose_machine());
        let request = run_command(&machine, async move |cluster| {
            let name = RepositoryName::parse_str(REPOSITORY_NAMES[0]).expect("the name is valid");
            cluster.repositories.open_repository(&name, 0).await?.confirm_root().await?;
            tokens.retain(|token| !cluster.context.is_token_revoked(token.id, token.expires_at));
            Ok((
                tokens,
                cluster
                    .context
                    .is_token_revoked(VALID_TOKEN_ID, convert_to_unix_seconds(get_true_time()) + 1),
            ))
        });
        let Ok((mut accepted_tokens, is_valid_token_revoked)) = request.await else { return };
        self.count_event("token revocations checked");
        accepted_tokens.retain(|token| token.period_index == self.recorder.borrow().get_period_index());
        if is_valid_token_revoked || !accepted_tokens.is_empty() {
            self.report_violation(format!(
                "tokens: node={}, is_valid_token_revoked={is_valid_token_revoked}, accepted_tokens={accepted_tokens:?}",
                machine.name
            ));
        }
    }
}
