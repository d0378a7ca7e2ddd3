//! Ref transactions and commits, beside pushes of the same change.

use anyhow::Result;
use refquorum_types::ObjectId;
use serde_json::{Value, json};

use super::fixture::{LARGE_TREE_PATH, SMALL_FILE_PATH};
use super::{Client, Scenario, check_equality};
use crate::arguments::BULK_TIMEOUT;
use crate::client::{limit_duration, retry_step};
use crate::failure::Failure;
use crate::history::{Outcome, RefValue};
use crate::load::convert_outcome;
use crate::protocol::{
    RefUpdate, check_scoped_ref_count, encode_push, iterate_advertised_refs, parse_push_response,
};
use crate::recorder::Operation;
use crate::ref_table::MAIN_REF;
use crate::remote::{Remote, get_body, parse_json};
use crate::worker::WorkerGroup;

const REFS_PER_SETUP_TRANSACTION: usize = 5000;
const SETUP_CONCURRENCY: usize = 4;

/// A branch with one writer, and a token for its directory.
struct Agent {
    name: String,
    token: String,
    value: RefValue,
}

impl Agent {
    async fn create_agent(client: &Client<'_>) -> Result<Self, Failure> {
        let pattern = format!("refs/heads/agents/{}/*", client.id);
        let token = retry_step(async || client.remote.create_token(&pattern).await).await?;
        Ok(Self { name: pattern.replace('*', "work"), token, value: None })
    }

    fn get_remote<'a>(&'a self, client: &Client<'a>) -> Remote<'a> {
        client.remote.replace_token(Some(&self.token))
    }

    /// Checks that a write of `new` was acknowledged, and that another node returns it.
    async fn check_write(&self, client: &Client<'_>, outcome: Outcome, new: RefValue) -> Result<(), Failure> {
        convert_outcome(outcome, true)?;
        check_equality(&self.name, client.get_other_remote().look_up_ref(&self.name).await?, new)
    }
}

impl Scenario<'_> {
    pub(super) fn measure_writes(&self) -> Result<()> {
        self.measure_phase("push POST", Agent::create_agent, async |client, agent| {
            self.send_push(client, agent, Operation::PushPost).await
        })?;
        let large_tree_path = format!("{LARGE_TREE_PATH}/file-00000");
        for (name, path) in
            [("small commit", SMALL_FILE_PATH), ("commit in the large tree", &large_tree_path)]
        {
            self.measure_phase(name, Agent::create_agent, async |client, agent| {
                let (body, tree) = self.build_commit_request(client, agent, path);
                let request = agent.get_remote(client).call_route("POST", "/commits", &body, 201);
                let check_answer = async |answer: Vec<u8>| {
                    let oid = Some(parse_created_commit(&answer, tree)?);
                    agent.check_write(client, Outcome::Acknowledged, oid).await.map(|()| oid)
                };
                agent.value =
                    client.measure_request(Operation::CommitCreation, request, check_answer).await?;
                Some(())
            })?;
        }
        let create_commit = async |client: &Client<'_>| {
            let agent = Agent::create_agent(client).await?;
            let (body, tree) = self.build_commit_request(client, &agent, SMALL_FILE_PATH);
            let request = client.get_other_remote().call_route("POST", "/commits", &body, 201);
            let oid = parse_created_commit(&limit_duration(BULK_TIMEOUT, request).await?, tree)?;
            Ok((agent, body, tree, oid))
        };
        self.measure_phase("commit retry", create_commit, async |client, (agent, body, tree, oid)| {
            let request = agent.get_remote(client).call_route("POST", "/commits", body, 200);
            let check_answer = async |answer: Vec<u8>| {
                check_equality("the oid of a retry", parse_created_commit(&answer, *tree)?, *oid)
            };
            client.measure_request(Operation::CommitRetry, request, check_answer).await
        })?;
        // These phases are last, because the purge of their deleted refs can delay later writes.
        for (name, ref_count) in [("small transaction", 1), ("large transaction", self.options.entry_count)] {
            self.measure_phase(name, Agent::create_agent, async |client, agent| {
                self.send_transaction(client, agent, ref_count).await
            })?;
        }
        Ok(())
    }

    /// Times whole pushes with ref-scoped tokens while the repository grows.
    pub(super) fn measure_ref_counts(&self) -> Result<()> {
        let mut existing_count = 0;
        for &ref_count in &self.options.ref_counts {
            self.create_refs(std::mem::replace(&mut existing_count, ref_count), ref_count)?;
            let create_agent = async |client: &Client<'_>| {
                // The read returns once this node has applied the new refs.
                let name = format_other_ref(ref_count - 1);
                let value = retry_step(async || client.remote.look_up_ref(&name).await).await?;
                check_equality(&name, value, Some(self.fixture.commit_oid))?;
                Agent::create_agent(client).await
            };
            self.measure_phase(
                &format!("push beside {ref_count} refs"),
                create_agent,
                async |client, agent| self.send_push(client, agent, Operation::WholePush).await,
            )?;
        }
        Ok(())
    }

    fn create_refs(&self, start_index: usize, end_index: usize) -> Result<()> {
        let group = WorkerGroup::from_concurrency(self.run, "setup", SETUP_CONCURRENCY);
        let batch_count = (end_index - start_index).div_ceil(REFS_PER_SETUP_TRANSACTION);
        group.run_closed_loop(self.run, batch_count, SETUP_CONCURRENCY, async |worker, batch_index| {
            let indexes = start_index + batch_index * REFS_PER_SETUP_TRANSACTION..end_index;
            let names: Vec<_> = indexes.take(REFS_PER_SETUP_TRANSACTION).map(format_other_ref).collect();
            let new = Some(self.fixture.commit_oid);
            let updates: Vec<_> = names.iter().map(|name| RefUpdate { name, old: None, new }).collect();
            let remote = worker.get_remote(0, &self.fixture.repository);
            let send_transaction = async || match remote.post_ref_transaction(&updates).await? {
                // An earlier attempt with an unknown outcome was applied.
                Outcome::Stale if remote.look_up_ref(&names[0]).await? == new => Ok(()),
                outcome => convert_outcome(outcome, true),
            };
            Ok(retry_step(send_transaction).await.map(|()| true)?)
        })
    }

    /// Creates `ref_count` refs, or deletes them if they exist.
    async fn send_transaction(&self, client: &Client<'_>, agent: &mut Agent, ref_count: usize) -> Option<()> {
        let (old, new) = (agent.value, agent.value.xor(Some(self.fixture.commit_oid)));
        let other_names = (1..ref_count).map(|index| format!("{}-{index}", agent.name));
        let names: Vec<_> = other_names.chain([agent.name.clone()]).collect();
        let updates: Vec<_> = names.iter().map(|name| RefUpdate { name, old, new }).collect();
        let remote = agent.get_remote(client);
        let check_answer = async |outcome| agent.check_write(client, outcome, new).await;
        client
            .measure_request(Operation::RefTransaction, remote.post_ref_transaction(&updates), check_answer)
            .await?;
        agent.value = new;
        Some(())
    }

    async fn send_push(&self, client: &Client<'_>, agent: &mut Agent, operation: Operation) -> Option<()> {
        let parent = agent.value.unwrap_or(self.fixture.commit_oid);
        let (oid, pack) = self.fixture.build_pack(parent, &mut client.worker.random.borrow_mut());
        let body = encode_push(&[RefUpdate { name: &agent.name, old: agent.value, new: Some(oid) }], &pack);
        let request = async {
            match operation {
                Operation::WholePush => self.send_whole_push(agent.get_remote(client), agent, &body).await,
                _ => agent.get_remote(client).post_push(&body, 1).await,
            }
        };
        let check_answer = async |outcome| agent.check_write(client, outcome, Some(oid)).await;
        client.measure_request(operation, request, check_answer).await?;
        agent.value = Some(oid);
        Some(())
    }

    async fn send_whole_push(
        &self,
        remote: Remote<'_>,
        agent: &Agent,
        body: &[u8],
    ) -> Result<Outcome, Failure> {
        let ((mut connection, _permit), host) =
            (remote.pool.open_connection().await?, &remote.pool.endpoint.host);
        let response = connection.exchange_request(host, &remote.build_advertisement_request()).await?;
        let mut refs = iterate_advertised_refs(get_body(response, 200)?)?.collect::<Result<Vec<_>, _>>()?;
        check_scoped_ref_count(refs.len())?;
        refs.retain(|(name, _)| [agent.name.as_bytes(), MAIN_REF.as_bytes()].contains(name));
        let own_ref = agent.value.map(|oid| (agent.name.as_bytes(), oid));
        let expected_refs = own_ref.into_iter().chain([(MAIN_REF.as_bytes(), self.fixture.commit_oid)]);
        check_equality("the advertisement", refs, expected_refs.collect())?;
        let mut connection = match connection.into_idle() {
            Some(connection) => connection,
            None => remote.pool.endpoint.open_connection().await?,
        };
        let response = connection.exchange_request(host, &remote.build_push_request(body)).await?;
        parse_push_response(response.status, response.body, 1)
    }

    /// Returns a request that replaces the file at `path`, and the expected root tree.
    fn build_commit_request(&self, client: &Client<'_>, agent: &Agent, path: &str) -> (Vec<u8>, ObjectId) {
        let content = self.fixture.draw_content(&mut client.worker.random.borrow_mut());
        let tree = self.fixture.compute_tree(path, &content);
        let body = json!({
            "ref": agent.name,
            "old_oid": agent.value.map(|oid| oid.to_string()),
            "parent_oid": agent.value.unwrap_or(self.fixture.commit_oid).to_string(),
            "message": "Update a file",
            "author": {"name": "Agent", "email": "agent@example.com"},
            "changes": [{"path": path, "content": content}],
            "idempotency_key": tree.to_string(),
        });
        (body.to_string().into_bytes(), tree)
    }
}

fn format_other_ref(index: usize) -> String {
    format!("refs/heads/agents/other-{index}/work")
}

fn parse_created_commit(body: &[u8], expected_tree: ObjectId) -> Result<ObjectId, Failure> {
    let answer: Value = parse_json(body)?;
    check_equality("the tree of a new commit", answer["tree"].as_str(), Some(&expected_tree.to_string()))?;
    let oid = answer["oid"].as_str().and_then(|hex| ObjectId::from_hex(hex.as_bytes()).ok());
    oid.ok_or_else(|| Failure::from_malformed("new commit", body))
}
