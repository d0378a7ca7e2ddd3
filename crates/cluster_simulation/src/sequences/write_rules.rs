//! Pushes under `read_only` and `protected_refs`, also through a node that has missed their change.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use refquorum_check::history::{Rejection, Response};
use refquorum_cluster::{Credential, MutableSettings, ProtectedRefs};
use refquorum_replication::Message;
use refquorum_types::{RefPattern, RepositoryName};
use tokio::time::{sleep, timeout};

use super::{REPOSITORY, STATE_TIMEOUT, run_sequence};
use crate::frontend::{Origin, serve_call};
use crate::operator::run_command;
use crate::simulation::Simulation;
use crate::workload::REF_NAMES;

/// Turns a rule on or off that forbids a forced push of the branch.
type SetRule = fn(&mut MutableSettings, bool);

async fn change_rule_without_node(simulation: &Simulation, node: &str, set_rule: SetRule, is_enabled: bool) {
    simulation.isolate_node(node);
    let change = run_command(simulation.get_machine("east-1"), async move |cluster| {
        let name = RepositoryName::parse_str(REPOSITORY).unwrap();
        let edit_settings = |settings: &mut MutableSettings| set_rule(settings, is_enabled);
        cluster.repositories.update_settings(Credential::for_node(), &name, None, edit_settings).await
    });
    change.await.unwrap();
    simulation.block_links(|_, _| false);
}

/// The checker's model has no rules, so this push is not recorded. Any effect of it is then a violation.
async fn send_unrecorded_forced_push(simulation: &Simulation, node: &str) -> Response {
    loop {
        let call = simulation.workload.build_push(REPOSITORY, &REF_NAMES[..1], true);
        let push = run_command(simulation.get_machine(node), async move |cluster| {
            Ok(serve_call(&cluster, &call, Origin::default()).await)
        });
        match push.await.unwrap() {
            Response::Refused(_) => sleep(std::time::Duration::from_millis(10)).await,
            response => return response,
        }
    }
}

fn check_missed_changes(set_rule: SetRule) {
    run_sequence(&[], 1, async move |simulation| {
        simulation.create_repository("east-1", REPOSITORY).await?;
        for node in ["far-1", "west-2"] {
            simulation.push_commit(node, REPOSITORY, false).await?;
            change_rule_without_node(simulation, node, set_rule, true).await;
            let response = timeout(STATE_TIMEOUT, send_unrecorded_forced_push(simulation, node)).await;
            assert!(matches!(response, Ok(Response::Rejected(Rejection::Other, _))), "response={response:?}");

            change_rule_without_node(simulation, node, set_rule, false).await;
            let build_push = || simulation.workload.build_push(REPOSITORY, &REF_NAMES[..1], true);
            let response = simulation.repeat_until_answered(simulation.get_machine(node), build_push).await?;
            assert!(response.is_success(), "response={response:?}");
        }
        Ok(())
    });
}

#[test]
fn obeys_a_missed_change_of_read_only() {
    check_missed_changes(|settings, is_enabled| settings.read_only = is_enabled);
}

fn protect_branch(settings: &mut MutableSettings, is_enabled: bool) {
    let pattern = RefPattern::parse_str(REF_NAMES[0]).ok().filter(|_| is_enabled);
    settings.protected_refs = ProtectedRefs::new(pattern.as_slice());
}

#[test]
fn obeys_a_missed_change_of_protected_refs() {
    check_missed_changes(protect_branch);
}

#[test]
fn fast_forward_and_push_of_an_unprotected_branch_use_endorsements() {
    run_sequence(&[], 1, async |simulation| {
        simulation.create_repository("east-1", REPOSITORY).await?;
        change_rule_without_node(simulation, "far-1", protect_branch, true).await;
        simulation.push_commit("east-1", REPOSITORY, false).await?;
        for (names, is_forced) in
            [(&REF_NAMES[..1], false), (&REF_NAMES[1..2], true), (&REF_NAMES[1..2], true)]
        {
            let is_unconfirmed = Arc::new(AtomicBool::new(false));
            let filter_flag = is_unconfirmed.clone();
            simulation.set_loss_filter(move |_, _, message| {
                filter_flag.fetch_or(matches!(message, Message::Unconfirmed(_)), Ordering::Relaxed);
                false
            });
            let mut call = simulation.workload.build_push(REPOSITORY, names, is_forced);
            call.is_spooled = false;
            let response = simulation.send_call(simulation.get_machine("east-1"), call).await;
            assert!(
                response.is_success() && is_unconfirmed.load(Ordering::Relaxed),
                "names={names:?}, response={response:?}"
            );
        }
        Ok(())
    });
}
