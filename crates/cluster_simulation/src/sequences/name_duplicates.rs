//! Duplicates of keyed ref writes, while their name keeps passing from one repository to the next.

use std::cell::Cell;
use std::sync::Arc;

use futures_util::future::{join, join_all};
use refquorum_cluster::{
    Cluster, Error, FormerAttempt, KeyedWrite, MutableSettings, PurgeScope, RefUpdate, RepositorySettings,
    RequestDigest, Writer,
};
use refquorum_types::{ObjectFormat, RefName};

use super::catalog_duplicates::run_with_stalls;
use super::*;
use crate::clocks::set_clock_offset;
use crate::random::{choose_weighted, sample_duration};

const ROUND_COUNT: usize = 12;
const REQUEST_COUNT: usize = 8;
const DUPLICATE_COUNT: usize = 4;
const MAX_ATTEMPT_COUNT: usize = 3;
/// Keeps the repositories of a round below the 16 that a name records.
const MAX_OPERATION_COUNT: usize = 24;
const MAX_START_DELAY: Duration = Duration::from_secs(3);
const MAX_OPERATION_INTERVAL: Duration = Duration::from_millis(400);

#[derive(Clone, Copy)]
enum Operation {
    Create,
    Delete,
    Undelete,
    Purge,
    Rename,
    ToggleReadOnly,
}

const OPERATION_WEIGHTS: [(Operation, u32); 6] = [
    (Operation::Create, 6),
    (Operation::Delete, 2),
    (Operation::Undelete, 1),
    (Operation::Purge, 2),
    (Operation::Rename, 1),
    (Operation::ToggleReadOnly, 3),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Outcome {
    Committed,
    Repeated,
    Rejected,
}

async fn execute_operation(
    cluster: Arc<Cluster>,
    name: RepositoryName,
    index: usize,
    operation: Operation,
) -> refquorum_cluster::Result<()> {
    let (repositories, credential) = (&cluster.repositories, Credential::for_node());
    match operation {
        Operation::Create => {
            let default_branch = RefName::from_trusted("refs/heads/main");
            let settings = RepositorySettings { default_branch, object_format: ObjectFormat::Sha1 };
            repositories.create_repository(credential, &name, settings).await
        }
        Operation::Delete => repositories.delete_repository(credential, &name).await,
        Operation::Undelete => repositories.undelete_repository(credential, &name).await.map(drop),
        Operation::Purge => {
            repositories.purge_repositories(credential, &name, PurgeScope::All).await.map(drop)
        }
        Operation::Rename => {
            let new_name = RepositoryName::parse_str(&format!("{name}-{index}")).unwrap();
            repositories.rename_repository(credential, &name, &new_name).await
        }
        Operation::ToggleReadOnly => {
            let toggle = |settings: &mut MutableSettings| settings.read_only = !settings.read_only;
            repositories.update_settings(credential, &name, None, toggle).await.map(drop)
        }
    }
}

/// Follows the server's `run_keyed_write` and `find_former_result`. The update is valid in every writable repository.
async fn execute_attempt(
    cluster: &Cluster,
    name: &RepositoryName,
    index: usize,
) -> refquorum_cluster::Result<Outcome> {
    let (repositories, credential) = (&cluster.repositories, Credential::for_node());
    let ref_name = RefName::from_trusted(&format!("refs/duplicates/{index}"));
    let updates = [RefUpdate { name: ref_name.clone(), old_oid: None, new_oid: None }];
    let write = KeyedWrite {
        digest: RequestDigest::from_bytes(&index.to_le_bytes()),
        ref_name,
        is_landing: false,
        ignores_former_owners: false,
        header_digest: None,
    };
    let receipt = match repositories.open_repository(name, 0).await {
        Err(Error::RepositoryNotFound(_)) => {
            repositories.finalize_missing_repository(name, &write, None, Some(credential.into())).await?
        }
        result => {
            let (repository, writer) = (result?, Writer::new(credential, None));
            let receipt = match repository.find_former_attempt(credential, &write).await? {
                Some(FormerAttempt::Committed(receipt)) => Some(receipt),
                Some(FormerAttempt::Rejected) => None,
                None => match repository.update_refs_once(&writer, &updates, None, write.digest).await? {
                    Ok(None) => return Ok(Outcome::Committed),
                    result => result.ok().flatten(),
                },
            };
            match receipt {
                None => repository.finalize_rejection(&write, &[]).await?,
                receipt => receipt,
            }
        }
    };
    Ok(if receipt.is_some() { Outcome::Repeated } else { Outcome::Rejected })
}

impl Simulation {
    /// Returns the outcomes of the duplicates, without the refusals and unknown outcomes.
    async fn send_name_duplicates(&self, name: &RepositoryName, index: usize) -> Vec<Outcome> {
        let send_attempt = async |_| {
            sleep(sample_duration(MAX_START_DELAY)).await;
            let name = name.clone();
            let run_attempts = async move |cluster: Arc<Cluster>| {
                for _ in 0..MAX_ATTEMPT_COUNT {
                    match run_with_stalls(execute_attempt(&cluster, &name, index)).await {
                        Err(Error::Moved) => {}
                        result => return result,
                    }
                }
                Err(Error::Moved)
            };
            run_command(&self.choose_machine(), run_attempts).await
        };
        join_all((0..DUPLICATE_COUNT).map(send_attempt)).await.into_iter().flatten().collect()
    }

    /// Returns the outcomes of each request.
    async fn run_name_round(&self, round: usize) -> Vec<Vec<Outcome>> {
        let (name, is_finished) =
            (RepositoryName::parse_str(&format!("owners/{round}")).unwrap(), Cell::new(false));
        let run_operations = async {
            for index in (0..MAX_OPERATION_COUNT).take_while(|_| !is_finished.get()) {
                let operation =
                    if index == 0 { Operation::Create } else { choose_weighted(&OPERATION_WEIGHTS) };
                let name = name.clone();
                let execute = async move |cluster| execute_operation(cluster, name, index, operation).await;
                // Many operations do not apply to the present state of the name.
                run_command(&self.choose_machine(), execute).await.ok();
                sleep(sample_duration(MAX_OPERATION_INTERVAL)).await;
            }
        };
        let send_requests = async {
            let outcomes =
                join_all((0..REQUEST_COUNT).map(|index| self.send_name_duplicates(&name, index))).await;
            is_finished.set(true);
            outcomes
        };
        join(send_requests, run_operations).await.0
    }
}

#[test]
fn keyed_write_has_one_outcome_in_all_repositories_of_its_name() {
    run_sequence(&[], 4, async |simulation| {
        let mut all_outcomes = Vec::new();
        for round in 0..ROUND_COUNT {
            for outcomes in simulation.run_name_round(round).await {
                let count = |expected| outcomes.iter().filter(|outcome| **outcome == expected).count();
                if count(Outcome::Committed) > 1 || (1..outcomes.len()).contains(&count(Outcome::Rejected)) {
                    return Err(Violation(format!("outcome: round={round}, outcomes={outcomes:?}")));
                }
                all_outcomes.extend(outcomes);
            }
        }
        for expected in [Outcome::Committed, Outcome::Repeated, Outcome::Rejected] {
            assert!(all_outcomes.contains(&expected), "no attempt is {expected:?}");
        }
        Ok(())
    });
}

/// B900
#[test]
fn keyed_write_keeps_its_outcome_after_a_jump_of_all_clocks() {
    run_sequence(&[], 4, async |simulation| {
        let build_name = || RepositoryName::parse_str("owners/clocks").unwrap();
        let run_operation = async |index, operation| {
            let execute =
                async move |cluster| execute_operation(cluster, build_name(), index, operation).await;
            run_command(simulation.get_machine("east-1"), execute).await.unwrap()
        };
        let send_attempt =
            async |node, index| {
                let attempt =
                    async move |cluster: Arc<Cluster>| match execute_attempt(&cluster, &build_name(), index)
                        .await
                    {
                        Err(Error::Moved) => execute_attempt(&cluster, &build_name(), index).await,
                        result => result,
                    };
                run_command(simulation.get_machine(node), attempt).await.unwrap()
            };
        run_operation(0, Operation::Create).await;
        assert_eq!(send_attempt("east-1", 0).await, Outcome::Committed);
        run_operation(1, Operation::Rename).await;
        assert_eq!(send_attempt("east-1", 1).await, Outcome::Rejected);
        run_operation(2, Operation::Create).await;
        assert_eq!(send_attempt("east-1", 2).await, Outcome::Committed);
        FOUNDER_NAMES.iter().for_each(|name| set_clock_offset(name, Duration::from_hours(26)));
        sleep(REACTION_TIME).await;
        // The first attempts use the cached list, the next ones read it, and the last ones rewrite it.
        for (node, replaces_owner) in [("east-1", false), ("west-1", false), ("west-1", true)] {
            if replaces_owner {
                run_operation(3, Operation::Purge).await;
                run_operation(4, Operation::Create).await;
            }
            for (index, expected) in
                [Outcome::Repeated, Outcome::Rejected, Outcome::Repeated].into_iter().enumerate()
            {
                assert_eq!(send_attempt(node, index).await, expected, "node={node}, index={index}");
            }
        }
        Ok(())
    });
}
