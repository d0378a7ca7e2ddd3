//! Agents continue and stack their branches, revert, pick and pull, while the target is reverted and reset.
//!
//! The model applies each commit of a landed source once. All commits have one author line and message.

use std::collections::{HashMap, HashSet};

use LandingMethod::{Merge, Rebase, Squash};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::random_histories::land_with_git;
use super::*;

const PATHS: [&str; 2] = ["a", "d/b"];
const LINES_PER_FILE: usize = 3;

/// The values of the lines that commits change. Constant lines separate them.
type Values = [u32; PATHS.len() * LINES_PER_FILE];

struct History {
    repository: Repository,
}

impl History {
    fn commit_values(&self, parent: Option<ObjectId>, values: Values) -> ObjectId {
        let format_line = |(index, value)| format!("line{index}={value}\nafter{index}\nbefore{index}\n");
        let texts = Vec::from_iter(
            values
                .chunks(LINES_PER_FILE)
                .map(|values| String::from_iter(values.iter().enumerate().map(format_line))),
        );
        self.repository.commit_files(parent, &[(PATHS[0], &texts[0]), (PATHS[1], &texts[1])]).0
    }

    fn read_values(&self, commit: ObjectId) -> Values {
        let text = PATHS.map(|path| read_file(&self.repository, commit, path).unwrap()).concat();
        let values = text.lines().filter_map(|line| Some(line.split_once('=')?.1.parse().unwrap()));
        Vec::from_iter(values).try_into().unwrap()
    }

    fn list_parents(&self, commit: &ObjectId) -> Vec<ObjectId> {
        let data = self.repository.get_reader().read_object(commit).unwrap().data;
        Commit::parse_bytes(SHA1, &data).unwrap().parents.into_vec()
    }

    /// Appends the ancestors of `commit` that are not in `visited`, in the order of a rebase.
    fn list_ancestors(&self, commit: ObjectId, visited: &mut HashSet<ObjectId>, oids: &mut Vec<ObjectId>) {
        if visited.insert(commit) {
            self.list_parents(&commit)
                .into_iter()
                .for_each(|parent| self.list_ancestors(parent, visited, oids));
            oids.push(commit);
        }
    }

    /// Two values alternate, so most edits revert or repeat an earlier one.
    fn edit_values(&self, random: &mut StdRng, parent: ObjectId) -> ObjectId {
        let mut values = self.read_values(parent);
        for _ in 0..if random.random_bool(0.2) { 2 } else { 1 } {
            let value = &mut values[random.random_range(0..PATHS.len() * LINES_PER_FILE)];
            *value = if random.random_bool(0.15) { random.random_range(2..1000) } else { *value ^ 1 };
        }
        self.commit_values(Some(parent), values)
    }

    /// Returns `None` for a conflict. A commit without exactly one parent has no effect.
    fn apply_commit(&self, mut values: Values, commit: &ObjectId) -> Option<Values> {
        let [parent] = self.list_parents(commit)[..] else { return Some(values) };
        let edits = self.read_values(parent).into_iter().zip(self.read_values(*commit));
        for (value, (old, new)) in values.iter_mut().zip(edits).filter(|(_, (old, new))| old != new) {
            *value = [old, new].contains(value).then_some(new)?;
        }
        Some(values)
    }

    /// Like Git, the model skips a commit that conflicts if one of `branch_oids` is a copy of it.
    fn apply_commits(
        &self,
        values: Values,
        commits: &[ObjectId],
        branch_oids: &[ObjectId],
    ) -> Option<Values> {
        commits.iter().try_fold(values, |values, commit| {
            let is_copy = |oid: &ObjectId| {
                let [parent] = self.list_parents(oid)[..] else { return false };
                let [old, new] = [parent, *oid].map(|oid| self.read_values(oid));
                old != new && self.apply_commit(old, commit) == Some(new)
            };
            self.apply_commit(values, commit).or_else(|| branch_oids.iter().any(is_copy).then_some(values))
        })
    }
}

#[test]
fn lands_each_commit_of_continued_branches_once() {
    check_sequences(select_seeds(16));
}

#[test]
fn skips_the_commits_whose_copies_have_returned_to_the_branch_after_a_reset() {
    check_sequences(81..82);
}

fn check_sequences(seeds: Range<u64>) {
    let (git, mut agreed_count, mut landed_count) = (GitDirectory::init_repository(SHA1), 0, 0);
    for seed in seeds {
        let (random, cache) = (&mut StdRng::seed_from_u64(seed), &mut AncestorCache::default());
        let history = History { repository: Repository::new(SHA1) };
        let base = history.commit_values(None, Values::default());
        // Each value of the target, with the commits that have landed up to it.
        let (mut heads, mut states) = ([base; 3], vec![(base, HashSet::new())]);
        // The commits that the result of a landing stands for. After a reset, an agent can return it to the target.
        let mut sources_by_result = HashMap::<ObjectId, Vec<ObjectId>>::new();
        for step in 0..60 {
            let ((tip, mut landed_oids), agent) =
                (states[states.len() - 1].clone(), random.random_range(0..heads.len()));
            match random.random_range(0..20) {
                0 => {
                    states.truncate(random.random_range(states.len().saturating_sub(2).max(1)..=states.len()))
                }
                1 | 2 => states.push((history.edit_values(random, tip), landed_oids)),
                3 => heads[agent] = *heads.choose(random).unwrap(),
                4 | 5 => heads[agent] = tip,
                6 => heads[agent] = land_change(&history.repository, heads[agent], tip, Merge).unwrap_or(tip),
                7..13 => heads[agent] = history.edit_values(random, heads[agent]),
                _ => {
                    let change = create_change(
                        heads[agent],
                        *[Rebase, Rebase, Rebase, Squash, Merge].choose(random).unwrap(),
                    );
                    let (repository, context) =
                        (&history.repository, format!("seed={seed}, step={step}, change={change:?}"));
                    let (mut visited, mut branch_oids, mut new_oids) =
                        (HashSet::new(), Vec::new(), Vec::new());
                    history.list_ancestors(tip, &mut visited, &mut branch_oids);
                    history.list_ancestors(change.source, &mut visited, &mut new_oids);
                    let has_pull = new_oids.iter().any(|oid| history.list_parents(oid).len() > 1);
                    let source_oids = new_oids.clone();
                    landed_oids
                        .extend(branch_oids.iter().filter_map(|oid| sources_by_result.get(oid)).flatten());
                    new_oids.retain(|oid| !landed_oids.contains(oid));
                    let model_values =
                        history.apply_commits(history.read_values(tip), &new_oids, &branch_oids);

                    git.pipe_git(
                        "unpack-objects --strict",
                        &repository.generate_pack(&[tip, change.source], &[]),
                    );
                    let git_tree = land_with_git(&git, tip, &change).then(|| git.resolve_name("HEAD^{tree}"));
                    let result =
                        land_changes(repository, cache, tip, std::slice::from_ref(&change)).remove(0);
                    let uncached_result = land_change(repository, tip, change.source, change.method);
                    assert_eq!(format!("{result:?}"), format!("{uncached_result:?}"), "{context}");
                    let model_commit = model_values.map(|values| history.commit_values(Some(tip), values));
                    let [model_tree, tree] = [model_commit, result.as_ref().ok().copied()]
                        .map(|oid| Some(read_tree(&history.repository, &oid?)));
                    if model_tree.is_some() && model_tree == git_tree {
                        (agreed_count, landed_count) =
                            (agreed_count + 1, landed_count + u32::from(tree.is_some()));
                    }
                    let Ok(oid) = result else {
                        assert!(
                            matches!(
                                result,
                                Err(MergeError::Conflict(_)
                                    | MergeError::Other(refquorum_git::Error::InvalidRequest(_)))
                            ),
                            "{context}, result={result:?}"
                        );
                        heads[agent] = tip;
                        continue;
                    };
                    if change.method == Rebase {
                        assert_eq!(tree, model_tree, "{context}");
                    } else {
                        assert_eq!(tree, git_tree, "{context}");
                        // A pull has made the agent's own choice between the values of both sides.
                        let edits = new_oids.iter().map(|oid| {
                            [history.list_parents(oid)[0], *oid].map(|oid| history.read_values(oid))
                        });
                        let (edits, [old_values, new_values]) =
                            (Vec::from_iter(edits), [tip, oid].map(|oid| history.read_values(oid)));
                        for index in (0..old_values.len())
                            .filter(|index| !has_pull && old_values[*index] != new_values[*index])
                        {
                            assert!(
                                edits.iter().any(|[old, new]| old[index] != new[index]),
                                "{context}, index={index}"
                            );
                        }
                    }
                    sources_by_result.extend((oid != tip).then_some((oid, source_oids)));
                    // A squash without an effect lands nothing.
                    landed_oids
                        .extend(new_oids.into_iter().filter(|_| oid != tip || change.method == Rebase));
                    states.push((oid, landed_oids));
                }
            }
        }
    }
    println!("agreed_count={agreed_count}, landed_count={landed_count}");
    assert!(landed_count > agreed_count * 3 / 4);
}
