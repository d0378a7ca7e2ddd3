//! Shows that the simulation can fail: it builds a copy of the source with one fault and runs the result.

mod endorsements;
mod faults;
mod rules;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};

pub const PROTOCOL_MUTATIONS: &[&[Mutation]] =
    &[faults::MUTATIONS, rules::MUTATIONS, endorsements::MUTATIONS];

/// How the simulation must respond to a mutation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expectation {
    /// A random schedule violates a safety property.
    Unsafe,
    /// A random schedule with this seed or a later one violates a safety property.
    UnsafeFromSeed(u64),
    /// The script with this name violates a safety property.
    UnsafeInScript(&'static str),
    /// A random schedule violates a safety or liveness property.
    Stuck,
    /// No schedule violates a safety property, because the rule serves speed only.
    Harmless,
}

pub struct Mutation {
    pub name: &'static str,
    pub expectation: Expectation,
    /// Each has a module as `CRATE/MODULE`, a text that occurs once in it, and the replacement.
    pub substitutions: &'static [[&'static str; 3]],
}

fn get_workspace_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

impl Mutation {
    /// Returns the path, the original text and the mutated text of each file that changes.
    fn compute_files(&self, workspace_directory: &Path) -> Result<Vec<(PathBuf, String, String)>> {
        let mut files: Vec<(PathBuf, String, String)> = Vec::new();
        for [module, old, new] in self.substitutions {
            let path = workspace_directory.join(format!("crates/{}.rs", module.replacen('/', "/src/", 1)));
            if files.iter().all(|(other_path, ..)| *other_path != path) {
                let text = fs::read_to_string(&path).with_context(|| format!("cannot read {path:?}"))?;
                files.push((path.clone(), text.clone(), text));
            }
            for (_, _, text) in files.iter_mut().filter(|(other_path, ..)| *other_path == path) {
                let count = text.matches(old).count();
                ensure!(count == 1, "mutation {}: {old:?} occurs {count} times in {module}", self.name);
                *text = text.replace(old, new);
            }
        }
        Ok(files)
    }

    /// Returns the first violation that the mutated simulation prints.
    fn find_violation(
        &self,
        package_name: &str,
        workspace_directory: &Path,
        schedule_count: u64,
    ) -> Result<Option<String>> {
        let files = self.compute_files(workspace_directory)?;
        files.iter().try_for_each(|(path, _, mutated)| fs::write(path, mutated))?;
        let build = Command::new(env!("CARGO"))
            .args([
                "build",
                "--profile=simulation",
                "--quiet",
                "--package",
                package_name,
                "--target-dir",
                "target",
            ])
            .current_dir(workspace_directory)
            .output()?;
        files.iter().try_for_each(|(path, original, _)| fs::write(path, original))?;
        let build_log = String::from_utf8_lossy(&build.stderr);
        ensure!(build.status.success(), "mutation {} does not compile:\n{build_log}", self.name);

        let mut command = Command::new(workspace_directory.join("target/simulation").join(package_name));
        let count = schedule_count.to_string();
        match self.expectation {
            Expectation::UnsafeInScript(name) => command.args(["script", name]),
            Expectation::UnsafeFromSeed(seed) => {
                command.args(["run", "--count", &count, "--safety-only", "--first-seed", &seed.to_string()])
            }
            Expectation::Stuck => command.args(["run", "--count", &count]),
            Expectation::Unsafe | Expectation::Harmless => {
                command.args(["run", "--count", &count, "--safety-only"])
            }
        };
        let output = command.output()?;
        let text = String::from_utf8_lossy(&output.stdout);
        match text.lines().find(|line| line.starts_with("seed ") || line.starts_with("script ")) {
            None if !output.status.success() => bail!("mutation {} ended with {}", self.name, output.status),
            line => Ok(line.map(String::from)),
        }
    }
}

pub fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    fs::create_dir_all(destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &destination.join(entry.file_name()))?;
        } else {
            fs::copy(entry.path(), destination.join(entry.file_name()))?;
        }
    }
    Ok(())
}

/// Tests the mutations with `names`, or all if it is empty, and returns whether each met its expectation.
pub(crate) fn run_mutations(
    package_name: &str,
    mutations: &[&[Mutation]],
    names: &[String],
    schedule_count: u64,
) -> Result<bool> {
    let iterate_mutations = || mutations.iter().copied().flatten();
    for name in names {
        ensure!(iterate_mutations().any(|mutation| mutation.name == name), "unknown mutation {name:?}");
    }
    let (source, copy) = (get_workspace_directory(), tempfile::tempdir()?);
    for directory_name in ["crates", "src"] {
        copy_directory(&source.join(directory_name), &copy.path().join(directory_name))?;
    }
    for file_name in ["Cargo.toml", "Cargo.lock"] {
        fs::copy(source.join(file_name), copy.path().join(file_name))?;
    }
    let mut is_success = true;
    for mutation in iterate_mutations() {
        if !names.is_empty() && !names.iter().any(|name| name == mutation.name) {
            continue;
        }
        let violation = mutation.find_violation(package_name, copy.path(), schedule_count)?;
        // An unexpected outcome of a scripted step is not a violated property.
        let is_detected = violation.as_ref().is_some_and(|line| !line.contains(": script: "));
        let is_expected = is_detected != (mutation.expectation == Expectation::Harmless);
        let verdict = if is_expected { "ok" } else { "FAILED" };
        println!("{verdict:6} {:48} {:.100}", mutation.name, violation.as_deref().unwrap_or("no violation"));
        is_success &= is_expected;
    }
    Ok(is_success)
}

/// Panics unless every substitution matches the source once.
pub fn check_substitutions(mutations: &[&[Mutation]]) {
    let find_error =
        |mutation: &Mutation| Some(mutation.compute_files(&get_workspace_directory()).err()?.to_string());
    let errors: Vec<String> = mutations.iter().copied().flatten().filter_map(find_error).collect();
    assert!(errors.is_empty(), "{}", errors.join("\n"));
}

#[cfg(test)]
mod tests {
    #[test]
    fn every_substitution_matches_the_source_once() {
        super::check_substitutions(super::PROTOCOL_MUTATIONS);
    }
}
