//! Runs one operation on many repositories in parallel, with progress bars and one result line each.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use indicatif::{MultiProgress, ProgressBar, ProgressStyle};
use parking_lot::Mutex;
use refquorum_types::RepositoryName;
use serde::Serialize;

use crate::client::Client;
use crate::output::Output;

pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(200);

/// An owner's repositories, or one repository.
#[derive(Clone)]
pub(crate) enum Selector {
    Owner(String),
    Repository(RepositoryName),
}

pub(crate) fn parse_owner(text: &str) -> Result<String> {
    ensure!(RepositoryName::is_valid_owner(text), "expected letters, digits, '-', '_' and '.'");
    Ok(text.into())
}

impl Selector {
    fn parse_str(text: &str) -> Result<Self> {
        Ok(match text.contains('/') {
            true => Self::Repository(RepositoryName::parse_str(text)?),
            false => Self::Owner(parse_owner(text)?),
        })
    }

    pub fn as_str(&self) -> &str {
        match self {
            Self::Owner(owner) => owner,
            Self::Repository(name) => name.as_str(),
        }
    }

    pub fn matches_name(&self, name: &RepositoryName) -> bool {
        let suffix = name.as_str().strip_prefix(self.as_str());
        suffix.is_some_and(|suffix| suffix.is_empty() || suffix.starts_with('/'))
    }
}

#[derive(clap::Args)]
pub(crate) struct Selection {
    /// The default is every repository
    #[arg(value_name = "OWNER[/NAME]", value_parser = Selector::parse_str)]
    pub selectors: Vec<Selector>,
}

impl Selection {
    /// Returns whether a selector is `name` itself, and not only its owner.
    pub fn names_repository(&self, name: &RepositoryName) -> bool {
        self.selectors.iter().any(|selector| selector.as_str() == name.as_str())
    }

    /// Returns the sorted names.
    pub fn list_names(&self, client: &Client) -> Result<Vec<RepositoryName>> {
        let mut ids = self.list_owned_ids(client)?.into_iter().collect();
        self.add_named_repositories(&mut ids)?;
        Ok(ids.into_keys().collect())
    }

    /// Returns the repositories that are selected by their owner, or all if there is no selector.
    pub fn list_owned_ids(&self, client: &Client) -> Result<Vec<(RepositoryName, String)>> {
        let owners = self.selectors.iter().filter(|selector| matches!(selector, Selector::Owner(_)));
        let owners: Vec<_> = owners.map(Selector::as_str).collect();
        match owners.is_empty() && !self.selectors.is_empty() {
            true => Ok(Vec::new()),
            false => client.list_repository_ids(&owners),
        }
    }

    /// Adds the other selected names to the result of `list_owned_ids`, with an empty id. An owner without
    /// repositories is an error, because it may be misspelled.
    pub fn add_named_repositories(&self, ids: &mut BTreeMap<RepositoryName, String>) -> Result<()> {
        for selector in &self.selectors {
            match selector {
                Selector::Repository(name) => _ = ids.entry(name.clone()).or_default(),
                Selector::Owner(owner) => {
                    ensure!(
                        ids.keys().any(|name| selector.matches_name(name)),
                        "owner {owner} has no repository"
                    )
                }
            }
        }
        Ok(())
    }
}

/// The result for one repository.
#[derive(Serialize)]
pub(crate) struct Outcome {
    pub status: &'static str,
    pub is_failure: bool,
    pub detail: String,
    /// What an import has not copied. `detail` repeats it.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    omissions: Vec<String>,
    /// The accepted defects of the history. `detail` repeats them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    warnings: Vec<String>,
}

impl Outcome {
    pub fn from_success(status: &'static str, detail: String) -> Self {
        Self { status, is_failure: false, detail, omissions: Vec::new(), warnings: Vec::new() }
    }

    pub fn from_failure(status: &'static str, detail: String) -> Self {
        Self { status, is_failure: true, detail, omissions: Vec::new(), warnings: Vec::new() }
    }

    pub fn with_omissions(mut self, omissions: Vec<String>) -> Self {
        self.detail.extend(omissions.iter().map(|omission| format!(", skipped {omission}")));
        Self { omissions, ..self }
    }

    pub fn with_warnings(mut self, warnings: Vec<String>) -> Self {
        self.detail.extend(warnings.iter().map(|warning| format!(", warning: {warning}")));
        self.warnings.extend(warnings);
        self
    }
}

#[derive(Serialize)]
struct ResultLine<'a> {
    repository: &'a RepositoryName,
    #[serde(flatten)]
    outcome: &'a Outcome,
}

#[derive(clap::Args)]
pub(crate) struct Parallelism {
    /// Repositories in progress at once
    #[arg(long = "jobs", short, value_name = "COUNT", default_value = "8")]
    job_count: NonZeroUsize,
}

impl Parallelism {
    /// Calls `operation` for every item, even after a failure, and fails at the end if any call has failed.
    /// `operation` may show its current step as the message of its progress bar.
    pub fn process_repositories<T: Sync>(
        &self,
        output: Output,
        items: &[T],
        get_name: fn(&T) -> &RepositoryName,
        operation: impl Fn(&T, &ProgressBar) -> Result<Outcome> + Sync,
    ) -> Result<()> {
        let bars = MultiProgress::new();
        let total_style =
            ProgressStyle::with_template("{bar:40} {pos}/{len} repositories, {elapsed}, {eta} left")?;
        let total_bar = bars.add(ProgressBar::new(items.len() as u64).with_style(total_style));
        total_bar.enable_steady_tick(TICK_INTERVAL);
        let job_style = ProgressStyle::with_template("{prefix} {wide_msg}")?;
        let name_width = items.iter().map(|item| get_name(item).as_str().len()).max().unwrap_or(0);
        let (pending_items, counts) = (Mutex::new(items.iter()), Mutex::new(BTreeMap::<_, usize>::new()));
        let partial_count = AtomicUsize::new(0);

        let run_job = || -> Result<()> {
            let take_item = || pending_items.lock().next();
            while let Some(item) = take_item() {
                let repository = get_name(item);
                let bar = ProgressBar::no_length().with_style(job_style.clone());
                let bar = bars.add(bar.with_prefix(repository.to_string()));
                let outcome = operation(item, &bar)
                    .unwrap_or_else(|error| Outcome::from_failure("failed", format!("{error:#}")));
                bar.finish_and_clear();
                bars.remove(&bar);
                *counts.lock().entry((outcome.is_failure, outcome.status)).or_default() += 1;
                partial_count.fetch_add((!outcome.omissions.is_empty()).into(), Ordering::Relaxed);
                let text =
                    format!("{:name_width$}  {:10}  {}", repository.as_str(), outcome.status, outcome.detail);
                bars.suspend(|| output.print_result(&ResultLine { repository, outcome: &outcome }, text))?;
                total_bar.inc(1);
            }
            Ok(())
        };
        let result = std::thread::scope(|scope| {
            let jobs: Vec<_> =
                (0..self.job_count.get().min(items.len())).map(|_| scope.spawn(run_job)).collect();
            jobs.into_iter().try_for_each(|job| job.join().expect("a job panicked"))
        });
        total_bar.finish_and_clear();
        result?;

        let counts = counts.into_inner();
        let parts = counts.iter().map(|((_, status), count)| format!(", {count} {status}"));
        let mut summary = format!("{} total{}", items.len(), parts.collect::<String>());
        if let partial_count @ 1.. = partial_count.into_inner() {
            summary += &format!("; {partial_count} with omissions");
        }
        ensure!(counts.keys().all(|(is_failure, _)| !is_failure), summary);
        eprintln!("{summary}");
        Ok(())
    }
}
