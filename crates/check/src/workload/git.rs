//! Runs stock Git on a repository in which atomic pushes keep moving `main` and other refs.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use super::{MAIN_BRANCH, Workload};
use crate::balancer::run_with_balancer;
use crate::git::{LocalRepository, format_remote_url};
use crate::history::{Operation, Record, Refs, Request, Response, Transaction, Update};
use crate::http::create_agent;

/// The refs that each writer moves together. The first writer only fast-forwards, and the second also forces.
pub const ATOMIC_PAIRS: [[&str; 2]; 2] =
    [[MAIN_BRANCH, "refs/heads/follower"], ["refs/heads/forced/a", "refs/heads/forced/b"]];
const TEMPORARY_NAME_COUNT: usize = 3;
const BRANCHES: &str = "refs/heads/*";

impl Workload<'_> {
    /// Moves a pair of refs, and in half of the cases creates or deletes a branch or tag in the same push.
    pub(super) fn push_atomic_pair(&self, index: usize, random: &mut StdRng) -> Duration {
        let (agent, node, pair) = (create_agent(), self.choose_node(random), ATOMIC_PAIRS[index]);
        let remote = self.create_remote(&agent, &node, &self.git_repository);
        if let Response::Refs(refs) = remote.list_json_refs("refs/") {
            let parent = refs.get(pair[0]).filter(|_| pair[0] == MAIN_BRANCH || random.random());
            let commit = self.commits.create_commit(random, parent.map(String::as_str), 100);
            let create_update = |name: &str, is_deletion: bool| Update {
                name: name.into(),
                old_oid: refs.get(name).cloned(),
                new_oid: (!is_deletion).then(|| commit.oid.clone()),
            };
            let mut updates = Vec::from(pair.map(|name| create_update(name, false)));
            if random.random() {
                let directory = if random.random() { "heads" } else { "tags" };
                let name = format!(
                    "refs/{directory}/temporary-{index}-{}",
                    random.random_range(..TEMPORARY_NAME_COUNT)
                );
                updates.push(create_update(&name, refs.contains_key(&name)));
            }
            remote.push_refs(Transaction { updates, ..Transaction::default() }, &commit.pack);
        }
        Duration::from_millis(random.random_range(10..60))
    }
}

pub struct GitClient<'a> {
    workload: &'a Workload<'a>,
    directory: &'a Path,
    random: StdRng,
    own_branches: [String; 2],
    token: String,
    full_clone: Option<LocalRepository>,
    shallow_clone: Option<LocalRepository>,
}

impl<'a> GitClient<'a> {
    pub fn new(workload: &'a Workload<'a>, index: usize, directory: &'a Path) -> Result<Self> {
        let own_branches = ["a", "b"].map(|suffix| format!("refs/heads/git/{index}/{suffix}"));
        Ok(Self {
            workload,
            directory,
            random: workload.create_random("git", index),
            token: workload.create_token(&workload.git_repository, &own_branches)?,
            own_branches,
            full_clone: None,
            shallow_clone: None,
        })
    }

    /// Returns the delay before the next action. A clone is discarded once a command has failed in it.
    pub fn run_action(&mut self) -> Duration {
        match self.random.random_range(0..12) {
            0 => _ = self.clone_repository("git partial clone", &["--filter=blob:none"]),
            1 => _ = self.clone_repository("git partial clone", &["--filter=tree:0"]),
            choice @ 2..6 => {
                self.shallow_clone = match self.shallow_clone.take().filter(|_| choice > 3) {
                    Some(local) => self
                        .fetch_refs(&local, "git shallow fetch", &["fetch", "--depth=1"], MAIN_BRANCH)
                        .map(|_| local),
                    None => self.clone_repository("git shallow clone", &["--depth=1"]),
                }
            }
            choice => {
                self.full_clone = match (choice, self.full_clone.take()) {
                    (6..8, Some(local)) => {
                        self.fetch_refs(&local, "git pull", &["pull"], BRANCHES).map(|_| local)
                    }
                    (8..11, Some(local)) => self.fetch_and_push(&local).map(|()| local),
                    _ => self.clone_repository("git clone", &[]),
                }
            }
        }
        Duration::from_millis(self.random.random_range(20..200))
    }

    /// Passes `run_commands` the URL of one node, or in half of the cases that of a balancer over two.
    fn record_commands(
        &mut self,
        interface: &str,
        request: Request,
        run_commands: impl FnOnce(&str) -> Result<Response, Response>,
    ) -> Response {
        let Workload { recorder, git_repository, .. } = self.workload;
        let mut nodes = self.workload.nodes.read().clone();
        nodes.shuffle(&mut self.random);
        let is_balanced = self.random.random() && nodes.iter().all(|node| node.url.starts_with("http://"));
        nodes.truncate(if is_balanced { 2 } else { 1 });
        let run_client = |base_url: &str| {
            run_commands(&format_remote_url(base_url, &self.token, git_repository))
                .unwrap_or_else(|response| response)
        };
        let start = recorder.get_time();
        let response = match is_balanced {
            true => run_with_balancer(&nodes, run_client)
                .unwrap_or_else(|error| Response::Invalid(format!("cannot run the load balancer: {error}"))),
            false => run_client(&nodes[0].url),
        };
        recorder.append_record(&Record::Operation(Operation {
            start,
            end: recorder.get_time(),
            node: nodes[0].name.clone(),
            second_node: nodes.get(1).map(|node| node.name.clone()),
            interface: interface.into(),
            repository: git_repository.clone(),
            request,
            response: response.clone(),
        }));
        response
    }

    /// Returns the clone if it has `main`.
    fn clone_repository(&mut self, interface: &str, options: &[&str]) -> Option<LocalRepository> {
        let is_single_branch = options.contains(&"--depth=1");
        let request = Request::ReadRefs(vec![if is_single_branch { MAIN_BRANCH } else { "refs/*" }.into()]);
        let (directory, mut clone) = (self.directory, None);
        let response = self.record_commands(interface, request, |url| {
            let local = clone.insert(LocalRepository::create_directory(directory)?);
            local.run_git(&[&["clone"], options, &["--", url, "."]].concat())?;
            let mut refs = local.list_remote_branches()?;
            if !is_single_branch {
                refs.extend(local.list_refs("refs/tags/", "refs/tags/")?);
            }
            Ok(Response::Refs(refs))
        });
        response.find_ref_value(MAIN_BRANCH)?.and(clone)
    }

    fn fetch_refs(
        &mut self,
        local: &LocalRepository,
        interface: &str,
        arguments: &[&str],
        pattern: &str,
    ) -> Option<Refs> {
        let response = self.record_commands(interface, Request::ReadRefs(vec![pattern.into()]), |url| {
            local.run_git(&["remote", "set-url", "origin", url])?;
            local.run_git(arguments)?;
            local.list_fetched_branches().map(Response::Refs)
        });
        response.into_refs()
    }

    /// Git sends the advertised old values. Any but the fetched ones make it reject the push as no fast-forward.
    fn fetch_and_push(&mut self, local: &LocalRepository) -> Option<()> {
        let refs = self.fetch_refs(local, "git fetch", &["fetch"], BRANCHES)?;
        let message = format!("{:016x}", self.random.random::<u64>());
        let mut arguments = vec!["commit-tree", "origin/main^{tree}", "-m", &message, "-p", "origin/main"];
        arguments.extend(refs.get(&self.own_branches[0]).into_iter().flat_map(|oid| ["-p", oid]));
        let oid = local.run_git(&arguments).ok()?;
        let updates = self.own_branches.clone().map(|name| Update {
            old_oid: refs.get(&name).cloned(),
            new_oid: Some(oid.clone()),
            name,
        });
        let refspecs = self.own_branches.each_ref().map(|name| format!("{oid}:{name}"));
        let transaction = Transaction { updates: updates.into(), ..Transaction::default() };
        let response = self.record_commands("git atomic push", Request::UpdateRefs(transaction), |url| {
            local.run_git(&["push", "--atomic", url, &refspecs[0], &refspecs[1]]).map(|_| Response::Success)
        });
        response.is_success().then_some(())
    }
}
