//! Compares seeded pushes and fetches with stock Git's server. The requests of each command alternate between two
//! nodes, one of which has missed values. `FIRST_SEED` selects other seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::process::{Command, Output};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::harness::*;

const SEED_COUNT: u64 = 4;
const ROUND_COUNT: usize = 3;
const BRANCHES: [&str; 3] = ["main", "side", "topic"];
const START_TIME: u64 = 1_700_000_000;

struct Scenario<'a> {
    random: StdRng,
    remote: &'a Remote<'a>,
    proxy: GitProxy<'a>,
    /// The source of the pushes, and the repository of stock Git's server. It keeps unreachable objects.
    origin: GitRepository,
    client: GitRepository,
    commit_count: u64,
    /// The seed and the operations so far.
    log: String,
}

fn create_bare_repository() -> GitRepository {
    let repository = GitRepository::create_uninitialized();
    repository.run_git(&["init", "--bare", "--template=", "--initial-branch=main"]);
    repository.run_git(&["config", "maintenance.auto", "false"]);
    repository
}

/// Returns the parents of each commit that `revision` reaches, without those behind a shallow commit.
fn read_graph(repository: &GitRepository, revision: &str) -> BTreeMap<String, Vec<String>> {
    let parse_line = |line: &str| {
        let mut oids = line.split(' ').map(String::from);
        (oids.next().unwrap(), oids.collect())
    };
    repository.run_git(&["rev-list", "--parents", revision]).lines().map(parse_line).collect()
}

impl<'a> Scenario<'a> {
    fn new(remote: &'a Remote, seed: u64) -> Self {
        let (origin, client, log) =
            (create_bare_repository(), create_bare_repository(), format!("seed={seed}"));
        let (random, proxy) = (StdRng::seed_from_u64(seed), GitProxy::new(remote));
        let mut scenario = Self { random, remote, proxy, origin, client, commit_count: 0, log };
        scenario.add_commits("main", "", 8);
        scenario
    }

    fn choose_branch(&mut self) -> String {
        let names: Vec<_> = self.origin.list_refs().into_keys().collect();
        names.choose(&mut self.random).unwrap().clone()
    }

    /// `parent_lines` are the `from` and `merge` commands of the first commit. Files often revert to an earlier version.
    fn add_commits(&mut self, branch: &str, mut parent_lines: &str, count: u64) {
        let mut stream = String::new();
        for _ in 0..count {
            self.commit_count += 1;
            let time = START_TIME + 100 * self.commit_count;
            let path = ["directory/file", ".gitattributes", ".gitmodules"].choose(&mut self.random).unwrap();
            let content: String = (0..40 + self.random.random_range(0..3))
                .map(|line| format!("# line {line} of {path}\n"))
                .collect();
            stream += &format!(
                "commit refs/heads/{branch}\ncommitter T <t> {time} +0000\ndata 0\n{}M 100644 inline {path}\ndata <<END\n{content}END\n",
                std::mem::take(&mut parent_lines)
            );
        }
        self.origin.run_git_with_input(&["fast-import", "--quiet", "--force"], stream.as_bytes());
    }

    fn run_alternating(&mut self, command: Command, nodes: [&'static str; 2]) -> Output {
        let mut index = self.random.random_range(0..2);
        self.proxy.run_command(command, |_| {
            index = 1 - index;
            nodes[index]
        })
    }

    /// Advances, merges, rewrites or deletes a branch.
    fn push_change(&mut self, nodes: [&'static str; 2]) {
        let branch = *BRANCHES.choose(&mut self.random).unwrap();
        let (refs, other_name) = (self.origin.list_refs(), self.choose_branch());
        let (tip, other_tip) = (refs.get(&format!("refs/heads/{branch}")), &refs[&other_name]);
        let parent_lines = match (self.random.random_range(0..7), tip) {
            (0, Some(_)) if branch != "main" => None,
            (1 | 2, Some(tip)) if tip != other_tip => Some(format!("from {tip}\nmerge {other_tip}\n")),
            (3 | 4, _) | (_, None) => {
                let ancestors = self.origin.run_git(&["rev-list", "--max-count=8", other_tip]);
                Some(format!(
                    "from {}\n",
                    ancestors.lines().collect::<Vec<_>>().choose(&mut self.random).unwrap()
                ))
            }
            (_, Some(tip)) => Some(format!("from {tip}\n")),
        };
        self.log += &format!("\npush {branch} {parent_lines:?}");
        let count = self.random.random_range(1..5);
        match parent_lines {
            Some(parent_lines) => self.add_commits(branch, &parent_lines, count),
            None => _ = self.origin.run_git(&["branch", "-D", branch]),
        }
        let command = self.origin.create_command(&["push", "--mirror", &self.proxy.get_url()]);
        let output = self.run_alternating(command, nodes);
        assert!(output.status.success(), "{}\n{output:?}", self.log);
    }

    fn read_shallow_oids(&self) -> String {
        std::fs::read_to_string(self.client.get_path().join("shallow")).unwrap_or_default()
    }

    /// Git requests the changed refs that match `pattern`, or all of them if none has changed.
    fn list_wants(&self, pattern: &str, namespace: &str) -> Vec<String> {
        let (refs, client_refs) = (self.origin.list_refs(), self.client.list_refs());
        let refs = refs.into_iter().filter(|(name, _)| name.starts_with(pattern.trim_end_matches('*')));
        let (unchanged, changed): (Vec<_>, _) =
            refs.partition(|(name, oid)| client_refs.get(&name.replace("heads", namespace)) == Some(oid));
        if changed.is_empty() { unchanged } else { changed }.into_iter().map(|(_, oid)| oid).collect()
    }

    /// Returns the option that gives any version of Git's server the result of `--deepen=count` in version 2.56, which
    /// can shorten a branch, and so is only a lower bound.
    fn translate_deepening(&self, wants: &[String], count: usize) -> String {
        let shallow_oids = self.read_shallow_oids();
        let (graph, mut oids, mut depth) = (read_graph(&self.origin, "--all"), BTreeSet::from_iter(wants), 1);
        while !oids.is_empty() {
            if oids.iter().any(|oid| shallow_oids.contains(*oid)) {
                return format!("--depth={}", depth + count);
            }
            (oids, depth) = (oids.iter().flat_map(|oid| &graph[*oid]).collect(), depth + 1);
        }
        "--quiet".into()
    }

    /// Returns the commits `count` generations behind the client's shallow commits that the origin's refs reach, without
    /// those that `wants` reach before a shallow commit. Version 0 lists them before it learns what the client has.
    fn compute_deepened_boundary(&self, wants: &[String], count: usize) -> BTreeSet<String> {
        let (shallow_oids, graph) = (self.read_shallow_oids(), read_graph(&self.origin, "--all"));
        let mut boundary: BTreeSet<_> = graph.keys().filter(|oid| shallow_oids.contains(*oid)).collect();
        let mut visited = boundary.clone();
        for _ in 0..count {
            boundary =
                boundary.iter().flat_map(|oid| &graph[*oid]).filter(|oid| visited.insert(oid)).collect();
        }
        let (mut pending, mut complete_oids) = (Vec::from_iter(wants), BTreeSet::new());
        while let Some(oid) = pending.pop() {
            if !shallow_oids.contains(oid) && complete_oids.insert(oid) {
                pending.extend(&graph[oid]);
            }
        }
        boundary.difference(&complete_oids).map(|oid| (*oid).clone()).collect()
    }

    /// Runs one fetch in the client, and in a copy of it against stock Git.
    fn compare_fetch(&mut self, nodes: [&'static str; 2]) {
        let name = if self.random.random_bool(0.25) { "refs/heads/*".into() } else { self.choose_branch() };
        // The client keeps earlier values, as its local branches would.
        let namespace = format!("remotes/{}", self.random.random_range(0..3));
        let refspec = format!("+{name}:{}", name.replace("heads", &namespace));
        let wants = self.list_wants(&name, &namespace);
        let count = self.random.random_range(1..5);
        let is_shallow = self.client.get_path().join("shallow").exists();
        let option = match self.random.random_range(0..8) {
            0 => "--quiet".into(),
            1 if is_shallow => "--unshallow".into(),
            2 | 3 if is_shallow => format!("--deepen={count}"),
            4 | 5 => format!(
                "--shallow-since={}",
                START_TIME + 100 * self.commit_count.saturating_sub(4 * count as u64)
            ),
            6 => format!("--shallow-exclude={}", self.choose_branch()),
            _ => format!("--depth={count}"),
        };
        let stock_option = if option.starts_with("--deepen") {
            self.translate_deepening(&wants, count)
        } else {
            option.clone()
        };
        let version = format!("protocol.version={}", [0, 2].choose(&mut self.random).unwrap());
        self.log += &format!("\nfetch {version} {option} {refspec}, stock_option={stock_option}");

        let (old_refs, old_graph) = (self.client.list_refs(), read_graph(&self.client, "--all"));
        let expected = GitRepository::create_uninitialized();
        expect_success(Command::new("cp").arg("-rT").arg(self.client.get_path()).arg(expected.get_path()));
        let stock_url = format!("file://{}", self.origin.get_path().display());
        let mut stock_command =
            expected.create_command(&["-c", &version, "fetch", &stock_option, &stock_url, &refspec]);
        let create_command = |version: &str| {
            self.client.create_command(&["-c", version, "fetch", &option, &self.proxy.get_url(), &refspec])
        };
        let [command, version_2_command] = [&version, "protocol.version=2"].map(create_command);
        let (expected_output, mut output) =
            (stock_command.output().unwrap(), self.run_alternating(command, nodes));
        // Version 0 cannot deepen without shortening another ref, as stock Git does.
        if version.ends_with('0') && String::from_utf8_lossy(&output.stderr).contains("shortens a branch") {
            assert_eq!(read_graph(&self.client, "--all"), old_graph, "{}", self.log);
            let has_parents = |oid: &String| old_graph.get(oid).is_some_and(|parents| !parents.is_empty());
            assert!(
                option.starts_with("--deepen")
                    && self.compute_deepened_boundary(&wants, count).iter().any(has_parents),
                "{}\nthe rejected boundary shortens no ref: {output:?}",
                self.log
            );
            output = self.run_alternating(version_2_command, nodes);
        }
        let context = format!("{}\nactual={output:?}\nexpected={expected_output:?}", self.log);
        let check = self.client.create_command(&["fsck", "--connectivity-only"]).output().unwrap();
        assert!(check.status.success(), "{context}\n{check:?}");
        assert_eq!(output.status.success(), expected_output.status.success(), "{context}");
        assert_eq!(self.client.list_refs(), expected.list_refs(), "{context}");
        let [graph, expected_graph] = [&self.client, &expected].map(|clone| read_graph(clone, "--all"));
        if option.starts_with("--deepen") {
            let [commits, expected_commits] = [&self.client, &expected].map(|clone| {
                wants.iter().flat_map(|oid| read_graph(clone, oid).into_keys()).collect::<BTreeSet<_>>()
            });
            assert!(commits.is_superset(&expected_commits), "{context}");
            let new_refs = self.client.list_refs();
            let is_protected = |(name, oid): &(&String, &String)| new_refs[*name] == **oid;
            let mut pending: Vec<_> = old_refs.iter().filter(is_protected).map(|(_, oid)| oid).collect();
            let mut visited = BTreeSet::new();
            while let Some(oid) = pending.pop() {
                if visited.insert(oid) {
                    assert!(graph[oid].len() >= old_graph[oid].len(), "{context}\nshortened at {oid}");
                    pending.extend(&old_graph[oid]);
                }
            }
        } else if option.starts_with("--shallow") {
            // Stock Git also shortens the refs that were not fetched, without knowing which commits the client has.
            assert!(expected_graph.keys().all(|oid| graph.contains_key(oid)), "{context}");
            for oid in wants.iter().filter(|_| output.status.success()) {
                assert_eq!(read_graph(&self.client, oid), read_graph(&expected, oid), "{context}");
            }
        } else {
            assert_eq!(graph, expected_graph, "{context}");
        }
    }
}

#[test]
fn matches_stock_git_through_alternating_nodes() {
    let first_seed = std::env::var("FIRST_SEED").map_or(0, |seed| seed.parse().unwrap());
    let cluster = TestCluster::start_private(&[]);
    let remotes: Vec<_> = (0..SEED_COUNT).map(|_| cluster.create_remote()).collect();
    let mut scenarios: Vec<_> =
        remotes.iter().zip(first_seed..).map(|(remote, seed)| Scenario::new(remote, seed)).collect();
    for _ in 0..ROUND_COUNT {
        cluster.kill_nodes(&[WEST_1]);
        for scenario in &mut scenarios {
            for _ in 0..3 {
                scenario.push_change([EAST_1, EAST_2]);
                scenario.compare_fetch([EAST_1, EAST_2]);
                scenario.push_change([EAST_1, EAST_2]);
            }
        }
        cluster.restart_nodes(&[WEST_1]);
        for scenario in &mut scenarios {
            scenario.remote.wait_until_converged(EAST_1);
            for _ in 0..3 {
                scenario.compare_fetch([EAST_1, WEST_1]);
                scenario.compare_fetch([EAST_1, WEST_1]);
                scenario.push_change([EAST_1, WEST_1]);
            }
        }
    }
}
