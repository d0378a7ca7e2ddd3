//! Real `git push` clients. Each pushes every commit to the target and to a server that does no work.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use refquorum_types::ObjectId;
use tempfile::TempDir;

use super::setup::format_token_pattern;
use super::{LoadOptions, Workload};
use crate::client::retry_step;
use crate::failure::Failure;
use crate::history::Outcome;
use crate::random::TextGenerator;
use crate::recorder::Operation;
use crate::ref_table::TrackedRef;
use crate::stock::{NoOpServer, run_git};
use crate::worker::{Worker, WorkerGroup};

const PUSH_INTERVAL: Duration = Duration::from_millis(250);
const FILE_SIZE: usize = 6000;

pub fn format_client_ref(number: usize) -> String {
    format!("refs/heads/git-clients/{number}/work")
}

struct GitClient<'a> {
    tracked: &'a TrackedRef,
    token: Option<String>,
    clone_directory: TempDir,
    /// The commit that the clone starts from.
    main_oid: ObjectId,
}

pub struct GitClients<'a> {
    workload: &'a Workload<'a>,
    group: WorkerGroup,
    clients: Vec<GitClient<'a>>,
}

fn read_head(directory: &Path) -> Result<ObjectId> {
    let hex = run_git(directory, None, &["rev-parse", "HEAD"])?;
    ObjectId::from_hex(hex.as_bytes()).ok().with_context(|| format!("git rev-parse printed {hex:?}"))
}

impl<'a> GitClients<'a> {
    /// Clones main once for each client.
    pub fn set_up(workload: &'a Workload<'a>, options: &LoadOptions) -> Result<Self> {
        let group = WorkerGroup { name: "git", thread_count: options.git_client_count, connection_count: 1 };
        let clients = group.run_threads(workload.run, async |worker| {
            let name = format_client_ref(worker.index * workload.shard.count + workload.shard.index);
            let remote = worker.get_remote(0, &workload.repository);
            let token = match workload.run.target.is_cluster() {
                true => {
                    let pattern = format_token_pattern(&name, options.is_unscoped);
                    Some(retry_step(async || remote.create_token(&pattern).await).await?)
                }
                false => remote.token.map(str::to_owned),
            };
            let clone_directory = TempDir::with_prefix("refquorum-bench-")?;
            let arguments = ["clone", "--single-branch", "--branch=main", "--sparse", &remote.get_url(), "."];
            run_git(
                clone_directory.path(),
                Some(workload.run.target.get_git_access(token.as_deref())),
                &arguments,
            )?;
            for (key, value) in
                [("user.name", "Agent"), ("user.email", "agent@example.com"), ("gc.auto", "0")]
            {
                run_git(clone_directory.path(), None, &["config", key, value])?;
            }
            let tracked = workload.table.get_ref(workload.table.get_index(&name));
            Ok(GitClient { tracked, token, main_oid: read_head(clone_directory.path())?, clone_directory })
        })?;
        Ok(Self { workload, group, clients })
    }

    pub fn send_pushes(&self, is_stopping: &AtomicBool) -> Result<()> {
        let Some(first_client) = self.clients.first() else { return Ok(()) };
        let no_op_server = NoOpServer::start_server(first_client.main_oid)?;
        let text_generator = TextGenerator::new(self.workload.run.seed);
        let run_client = async |worker: &Worker<'_>| {
            let client = &self.clients[worker.index];
            let directory = client.clone_directory.path();
            while !is_stopping.load(Ordering::Relaxed) {
                let (deadline, mut text) = (Instant::now() + PUSH_INTERVAL, Vec::new());
                text_generator.append_text(&mut worker.random.borrow_mut(), FILE_SIZE, &mut text);
                std::fs::write(directory.join("agent.rs"), text)?;
                run_git(directory, None, &["add", "agent.rs"])?;
                run_git(directory, None, &["commit", "--message=Update the agent"])?;
                self.push_commit(worker, client, &no_op_server.get_repository_url()).await?;
                tokio::time::sleep_until(deadline.into()).await;
            }
            Ok(())
        };
        self.group.run_threads(self.workload.run, run_client).map(drop)
    }

    async fn push_commit(&self, worker: &Worker<'_>, client: &GitClient<'_>, no_op_url: &str) -> Result<()> {
        let (directory, tracked) = (client.clone_directory.path(), client.tracked);
        let refspec = format!("HEAD:{}", tracked.name);
        let run_push = |option: &str, url: &str| {
            // Git has no timeout by default, and would wait for a paused node.
            let timeout = format!("http.lowSpeedTime={}", worker.run.timeout.as_secs().max(1));
            let arguments = ["-c", "http.lowSpeedLimit=1", "-c", &timeout, "push", option, url, &refspec];
            run_git(
                directory,
                Some(self.workload.run.target.get_git_access(client.token.as_deref())),
                &arguments,
            )
            .map(drop)
            .map_err(|error| Failure::Failed(error.to_string()))
        };
        let old = tracked.get_history().get_current();
        let lease = format!(
            "--force-with-lease={}:{}",
            tracked.name,
            old.map(|oid| oid.to_string()).unwrap_or_default()
        );
        let ticket = tracked.get_history().begin_update(old, Some(read_head(directory)?));
        let attempt = worker.begin_attempt_now();
        let result =
            run_push(&lease, &worker.get_remote(attempt.node_index, &self.workload.repository).get_url());
        let outcome = if result.is_ok() { Outcome::Acknowledged } else { Outcome::Unknown(String::new()) };
        worker.record_result(
            attempt,
            Operation::GitPush,
            tracked.finish_update(ticket, &outcome).and(result),
        );

        let attempt = worker.begin_attempt_on(attempt.node_index);
        worker.record_result(attempt, Operation::GitPushToNoOpServer, run_push("--force", no_op_url));
        self.workload.refresh_ref(worker, tracked).await;
        Ok(())
    }
}
