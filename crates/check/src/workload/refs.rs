//! Reads, updates and fetches the refs of the shared repository.

use std::time::Duration;

use anyhow::Result;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use ureq::Agent;

use super::{MAIN_BRANCH, Workload, create_transaction};
use crate::client::Remote;
use crate::commits::create_empty_pack;
use crate::history::{Refs, Response, Transaction, Update, has_name_conflict};
use crate::http::create_agent;

const CONTENDED_PREFIX: &str = "refs/heads/shared/";
/// Every client writes these. `a` excludes `a/b` and `a/c`, and `a/c` excludes `a/c/d`.
pub const CONTENDED_REFS: [&str; 7] = [
    "refs/heads/shared/a",
    "refs/heads/shared/a/b",
    "refs/heads/shared/a/c",
    "refs/heads/shared/a/c/d",
    "refs/heads/shared/e",
    "refs/heads/shared/f",
    "refs/heads/shared/g",
];
/// Returns to its earlier values, unlike every other ref.
const REVERTED_REF: &str = "refs/heads/reverted";
const REVERTED_VALUE_COUNT: usize = 3;
const MAX_DISCARDED_OID_COUNT: usize = 8;
const MAX_DELAY_MILLISECONDS: u64 = 30;
const DELAY_AFTER_FAILURE: Duration = Duration::from_millis(100);

pub struct RefClient<'a> {
    workload: &'a Workload<'a>,
    agent: Agent,
    index: usize,
    own_branch: String,
    own_token: String,
    contended_token: String,
    random: StdRng,
}

/// One action of a client. Each method returns `None` as soon as a request has no definite answer.
struct Action<'a> {
    workload: &'a Workload<'a>,
    remote: Remote<'a>,
    random: &'a mut StdRng,
}

impl<'a> RefClient<'a> {
    pub fn new(workload: &'a Workload<'a>, index: usize) -> Result<Self> {
        let own_branch = format!("refs/heads/agents/{index}/work");
        Ok(Self {
            workload,
            agent: create_agent(),
            index,
            own_token: workload
                .create_token(&workload.shared_repository, &[format!("refs/heads/agents/{index}/*")])?,
            contended_token: workload
                .create_token(&workload.shared_repository, &[format!("{CONTENDED_PREFIX}*")])?,
            own_branch,
            random: workload.create_random("refs", index),
        })
    }

    /// Returns the delay before the next action.
    pub fn run_action(&mut self) -> Duration {
        let workload = self.workload;
        let node = workload.get_node(self.index);
        let remote = workload.create_remote(&self.agent, &node, &workload.shared_repository);
        let choice = self.random.random_range(0..100);
        let mut action = Action { workload, remote, random: &mut self.random };
        let result = match choice {
            0..15 => action.push_own_branch(&self.own_branch, &self.own_token),
            15..35 => action.push_contended_refs(1, &self.contended_token),
            35..45 => action.push_contended_refs(2, &self.contended_token),
            45..49 => action.push_contended_refs(3, &self.contended_token),
            49..55 => action.reuse_objects(),
            55..58 => action.advance_main(),
            58..62 => action.revert_ref(),
            62..64 => action.watch_ref(),
            64..70 => action.fetch_any_ref(),
            70..85 => action.look_up_any_ref(),
            _ => action.list_any_refs().map(drop),
        };
        result.map_or(DELAY_AFTER_FAILURE, |()| {
            Duration::from_millis(self.random.random_range(0..MAX_DELAY_MILLISECONDS))
        })
    }
}

impl Action<'_> {
    fn choose_contended_ref(&mut self) -> &'static str {
        CONTENDED_REFS[self.random.random_range(0..CONTENDED_REFS.len())]
    }

    /// Covers at least the contended refs.
    fn list_any_refs(&mut self) -> Option<Refs> {
        let prefix = if self.random.random() { CONTENDED_PREFIX } else { "refs/heads/" };
        Response::into_refs(match self.random.random_range(0..6) {
            0..2 => self.remote.list_json_refs(prefix),
            2..4 => self.remote.list_git_refs(prefix),
            4 => self.remote.read_advertisement("git-upload-pack", &["refs/*".into()]),
            _ => self.remote.read_advertisement("git-receive-pack", &["refs/*".into()]),
        })
    }

    fn look_up_any_ref(&mut self) -> Option<()> {
        let name = match self.random.random_range(0..8) {
            0 => MAIN_BRANCH,
            1 => REVERTED_REF,
            _ => self.choose_contended_ref(),
        };
        let is_lookup = self.random.random_ratio(3, 4);
        Response::into_refs(if is_lookup {
            self.remote.look_up_ref(name)
        } else {
            self.remote.read_commit(name)
        })
        .map(drop)
    }

    /// Fetches through any node. The lookup after a failure can prove that the value was still current.
    fn fetch_value(&mut self, name: &str, oid: &str) {
        let node = self.workload.choose_node(self.random);
        if let Response::Rejected(..) =
            (Remote { node: &node, ..self.remote }).fetch_closure(name, oid, self.random.random_ratio(1, 4))
        {
            self.remote.look_up_ref(name);
        }
    }

    fn fetch_any_ref(&mut self) -> Option<()> {
        let refs = Vec::from_iter(self.list_any_refs()?);
        let (name, oid) = refs.choose(self.random)?;
        self.fetch_value(name, oid);
        Some(())
    }

    fn watch_ref(&mut self) -> Option<()> {
        let name = if self.random.random() { MAIN_BRANCH } else { self.choose_contended_ref() };
        let known_oid = self.remote.look_up_ref(name).find_ref_value(name)??;
        let oid = self.remote.watch_ref(name, &known_oid).find_ref_value(name)??;
        self.fetch_value(name, &oid);
        Some(())
    }

    /// Remembers the values that an acknowledged transaction discarded, and fetches some that it wrote.
    fn finish_update(&mut self, updates: &[Update], is_forced: bool, response: &Response) -> Option<()> {
        if response.is_success() {
            let mut discarded_oids = self.workload.discarded_oids.lock();
            let discards = updates.iter().filter(|update| is_forced || update.new_oid.is_none());
            discards
                .filter_map(|update| update.old_oid.clone())
                .for_each(|oid| discarded_oids.push_front(oid));
            discarded_oids.truncate(MAX_DISCARDED_OID_COUNT);
            drop(discarded_oids);
            if let Some(oid) = updates[0].new_oid.as_ref().filter(|_| self.random.random_ratio(1, 4)) {
                self.fetch_value(&updates[0].name, oid);
            }
        }
        matches!(response, Response::Success | Response::Rejected(..)).then_some(())
    }

    /// Deletes some of `names`, and sets the others to one new commit.
    fn push_commit(
        &mut self,
        remote: Remote<'_>,
        names: &[&str],
        refs: &Refs,
        is_own_branch: bool,
    ) -> Option<()> {
        let is_forced = self.random.random_ratio(1, 8);
        let parent = refs.get(names[0]).filter(|_| !is_forced);
        let is_large = self.random.random_ratio(1, 100);
        let content_size = self.random.random_range(if is_large { 150_000..1_500_000 } else { 10..3000 });
        let commit =
            self.workload.commits.create_commit(self.random, parent.map(String::as_str), content_size);
        let deletion_ratio = if is_own_branch { 12 } else { 3 };
        let create_update = |name: &&str| {
            let old_oid = refs.get(*name).cloned();
            let is_deletion = old_oid.is_some() && self.random.random_ratio(1, deletion_ratio);
            Update { name: (*name).into(), old_oid, new_oid: (!is_deletion).then(|| commit.oid.clone()) }
        };
        let updates: Vec<_> = names.iter().map(create_update).collect();
        self.workload
            .used_values
            .lock()
            .extend(names.iter().map(|name| ((*name).to_owned(), commit.oid.clone())));
        let has_objects = updates.iter().any(|update| update.new_oid.is_some());
        let transaction = Transaction {
            updates: updates.clone(),
            is_uncontended: is_own_branch && !is_large,
            ..Transaction::default()
        };
        let response = match has_objects {
            false if self.random.random() => remote.post_transaction(transaction),
            false => remote.push_refs(transaction, &[]),
            true => remote.push_refs(transaction, &commit.pack),
        };
        self.finish_update(&updates, is_forced, &response)
    }

    fn read_scoped_advertisement(remote: Remote<'_>, prefix: &str) -> Option<Refs> {
        Response::into_refs(
            remote.read_advertisement("git-receive-pack", &[format!("{prefix}*"), MAIN_BRANCH.into()]),
        )
    }

    fn push_own_branch(&mut self, name: &str, token: &str) -> Option<()> {
        let remote = Remote { token, ..self.remote };
        let refs = Self::read_scoped_advertisement(remote, name.trim_end_matches("work"))?;
        self.push_commit(remote, &[name], &refs, true)
    }

    fn push_contended_refs(&mut self, ref_count: usize, scoped_token: &str) -> Option<()> {
        let is_scoped = self.random.random();
        let remote = if is_scoped { Remote { token: scoped_token, ..self.remote } } else { self.remote };
        let refs = if is_scoped {
            Self::read_scoped_advertisement(remote, CONTENDED_PREFIX)?
        } else {
            self.list_any_refs()?
        };
        let mut names: Vec<&str> = Vec::new();
        while names.len() < ref_count {
            let name = self.choose_contended_ref();
            if !names.iter().any(|other| *other == name || has_name_conflict(other, name)) {
                names.push(name);
            }
        }
        self.push_commit(remote, &names, &refs, false)
    }

    /// Points a ref at a commit that was just discarded, or at a new child of it, while collections run.
    fn reuse_objects(&mut self) -> Option<()> {
        let name = self.choose_contended_ref();
        let old_oid = self.remote.look_up_ref(name).find_ref_value(name)?;
        let discarded_oid =
            self.workload.discarded_oids.lock().make_contiguous().choose(self.random)?.clone();
        let (new_oid, pack) = match self.random.random_range(0..3) {
            0 => {
                let commit = self.workload.commits.create_commit(self.random, Some(&discarded_oid), 100);
                (commit.oid, Some(commit.pack))
            }
            choice => (discarded_oid, (choice == 1).then(create_empty_pack)),
        };
        if !self.workload.used_values.lock().insert((name.into(), new_oid.clone())) {
            return Some(());
        }
        let transaction =
            Transaction { reuses_objects: true, ..create_transaction(name, old_oid, Some(new_oid.clone())) };
        let response = match pack {
            Some(pack) => self.remote.push_refs(transaction, &pack),
            None => self.remote.post_transaction(transaction),
        };
        if response.is_success() {
            self.fetch_value(name, &new_oid);
        }
        Some(())
    }

    fn advance_main(&mut self) -> Option<()> {
        let old_oid = self.remote.look_up_ref(MAIN_BRANCH).find_ref_value(MAIN_BRANCH)?;
        let commit = self.workload.commits.create_commit(self.random, old_oid.as_deref(), 100);
        let transaction = create_transaction(MAIN_BRANCH, old_oid, Some(commit.oid));
        let response = self.remote.push_refs(transaction.clone(), &commit.pack);
        self.finish_update(&transaction.updates, false, &response)
    }

    /// Moves a ref among the first values of `main`, so that an old oid matches again after other updates.
    fn revert_ref(&mut self) -> Option<()> {
        let refs = Response::into_refs(self.remote.list_json_refs("refs/heads/"))?;
        let mut values = self.workload.reverted_values.lock();
        if values.len() < REVERTED_VALUE_COUNT && !values.contains(refs.get(MAIN_BRANCH)?) {
            values.push(refs[MAIN_BRANCH].clone());
        }
        let old_oid = refs.get(REVERTED_REF).cloned();
        let new_oid = values.choose(self.random).filter(|oid| Some(*oid) != old_oid.as_ref()).cloned();
        drop(values);
        self.remote.post_transaction(create_transaction(REVERTED_REF, old_oid, new_oid));
        Some(())
    }
}
