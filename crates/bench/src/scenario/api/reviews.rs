//! Logs, merge bases, comparisons, recursive trees, blobs, archives, and pages and lookups of refs.

use anyhow::Result;
use refquorum_git::ObjectKind;
use refquorum_types::ObjectId;
use serde_json::{Value, json};

use super::fixture::{Entry, LARGE_TREE_PATH, SMALL_FILE_PATH, SMALL_TREE_PATH};
use super::{Client, Scenario, check_equality};
use crate::failure::Failure;
use crate::monorepo::{compute_oid, create_pack_writer, finish_pack};
use crate::protocol::RefUpdate;
use crate::recorder::Operation;
use crate::remote::parse_json;
use crate::worker::run_on_worker;

const REVIEW_REF: &str = "refs/heads/review";
const MAX_BRANCH_LENGTH: usize = 250;
const TAG_PREFIX: &str = "refs/tags/";
const MAX_TAG_COUNT: usize = 1000;

/// Appends the path and the oid of each entry below `tree`, and whether it is a file.
fn list_entries(tree: &Entry, prefix: &str, entries: &mut Vec<([String; 2], bool)>) {
    for child in &tree.children {
        let path = format!("{prefix}{}", child.name);
        entries.push(([path.clone(), child.oid.to_string()], child.children.is_empty()));
        list_entries(child, &format!("{path}/"), entries);
    }
}

/// Returns the values at the JSON `pointers` in each element of the array `field`.
fn extract_rows<const N: usize>(
    body: &[u8],
    field: &str,
    pointers: [&str; N],
) -> Result<Vec<[String; N]>, Failure> {
    let extract_row = |element: &Value| {
        pointers.map(|pointer| element.pointer(pointer).and_then(Value::as_str).unwrap_or_default().into())
    };
    Ok(parse_json::<Value>(body)?[field].as_array().into_iter().flatten().map(extract_row).collect())
}

/// Returns the path and the oid of each file in a compressed archive.
fn hash_archived_files(body: &[u8]) -> std::io::Result<Vec<[String; 2]>> {
    let mut files = Vec::new();
    for entry in tar::Archive::new(flate2::read::GzDecoder::new(body)).entries()? {
        let (mut entry, mut content) = (entry?, Vec::new());
        if entry.header().entry_type().is_file() {
            std::io::copy(&mut entry, &mut content)?;
            files.push([
                entry.path()?.display().to_string(),
                compute_oid(ObjectKind::Blob, &content).to_string(),
            ]);
        }
    }
    Ok(files)
}

impl Scenario<'_> {
    pub(super) fn measure_reviews(&self) -> Result<()> {
        let tag_names: Vec<_> = (0..MAX_TAG_COUNT.min(self.options.entry_count))
            .map(|index| format!("{TAG_PREFIX}{index:04}"))
            .collect();
        let commits = self.push_branch_and_tags(&tag_names)?;
        self.measure_logs(&commits)?;
        self.measure_comparisons(commits[1])?;
        self.measure_contents()?;
        self.measure_ref_batches(&tag_names)
    }

    /// Returns the commits of [`REVIEW_REF`], from the root on.
    fn push_branch_and_tags(&self, tag_names: &[String]) -> Result<Vec<ObjectId>> {
        run_on_worker(self.run, async |worker| {
            let (remote, mut commits) =
                (worker.get_remote(0, &self.fixture.repository), vec![self.fixture.commit_oid]);
            for index in 0..MAX_BRANCH_LENGTH.min(self.options.entry_count) {
                let (oid, pack) = self.fixture.build_pack(commits[index], &mut worker.random.borrow_mut());
                let update = RefUpdate {
                    name: REVIEW_REF,
                    old: (index > 0).then_some(commits[index]),
                    new: Some(oid),
                };
                remote.apply_updates(&[update], &pack).await?;
                commits.push(oid);
            }
            let updates: Vec<_> =
                tag_names.iter().map(|name| RefUpdate { name, old: None, new: Some(commits[0]) }).collect();
            remote.apply_updates(&updates, &finish_pack(create_pack_writer())).await?;
            Ok(commits)
        })
    }

    fn measure_logs(&self, commits: &[ObjectId]) -> Result<()> {
        let expected: Vec<_> = commits.iter().rev().map(|oid| [oid.to_string()]).collect();
        for (name, query, length) in [
            ("log page", "limit=100".into(), 100),
            ("log of a path", format!("limit=100&path={SMALL_FILE_PATH}"), 100),
            ("log of a range", "limit=1000&exclude=main".into(), commits.len() - 1),
        ] {
            self.measure_route(name, Operation::LogRead, &format!("log/review?{query}"), |body| {
                check_equality(
                    name,
                    &extract_rows(body, "commits", ["/oid"])?[..],
                    &expected[..length.min(expected.len())],
                )
            })?;
        }
        self.measure_route("merge bases", Operation::LogRead, "merge-bases?base=main&head=review", |body| {
            check_equality("the merge bases", parse_json(body)?, json!({"oids": [commits[0].to_string()]}))
        })
    }

    /// `child` is a child of `main`.
    fn measure_comparisons(&self, child: ObjectId) -> Result<()> {
        let route = format!("compare?base=main&head={child}&from_merge_base=true&patch=true&renames=true");
        self.measure_route("small comparison", Operation::Comparison, &route, |body| {
            let rows = extract_rows(body, "files", ["/path", "/old/oid", "/new/oid", "/patch"])?;
            check_equality("the number of files", rows.len(), 1)?;
            let [path, old_oid, new_oid, patch] = &rows[0];
            // The commit replaces the whole text, so the patch has every line of both versions.
            let [old_hash, new_hash] = ['-', '+'].map(|marker| {
                let patch = patch.replace("\n\\ No newline at end of file", "\0");
                let lines = patch.split_inclusive('\n').filter_map(|line| line.strip_prefix([marker, ' ']));
                compute_oid(ObjectKind::Blob, lines.collect::<String>().trim_end_matches("\0\n").as_bytes())
                    .to_string()
            });
            check_equality(
                "the patch",
                (path.as_str(), &old_hash, &new_hash),
                (SMALL_FILE_PATH, old_oid, new_oid),
            )
        })?;
        let [base, head] =
            [SMALL_TREE_PATH, LARGE_TREE_PATH].map(|path| self.fixture.root.get_descendant(path));
        let expected: Vec<_> =
            head.children.iter().map(|child| [child.name.clone(), child.oid.to_string()]).collect();
        let route =
            format!("compare?base={}&head={}&renames=true&limit={}", base.oid, head.oid, expected.len());
        self.measure_route("large comparison", Operation::Comparison, &route, |body| {
            check_equality("the files", &extract_rows(body, "files", ["/path", "/new/oid"])?, &expected)
        })
    }

    fn measure_contents(&self) -> Result<()> {
        let (root, mut entries) = (&self.fixture.root, Vec::new());
        list_entries(root, "", &mut entries);
        let expected: Vec<_> = entries.iter().map(|(row, _)| row.clone()).collect();
        let route = format!("trees?recursive=true&limit={}", expected.len());
        self.measure_route("recursive tree", Operation::TreeRead, &route, |body| {
            check_equality("the entries", &extract_rows(body, "entries", ["/name", "/oid"])?, &expected)
        })?;
        let route = format!("blobs/{}", root.get_descendant(SMALL_FILE_PATH).oid);
        self.measure_route("small blob", Operation::FileRead, &route, |body| {
            check_equality("the blob", body, &self.fixture.small_content)
        })?;
        for (name, directory) in [("small archive", SMALL_TREE_PATH), ("large archive", "")] {
            let files = entries.iter().filter(|([path, _], is_file)| *is_file && path.starts_with(directory));
            let expected: Vec<_> = files.map(|(row, _)| row.clone()).collect();
            self.measure_route(name, Operation::ArchiveRead, &format!("archive?path={directory}"), |body| {
                let files = hash_archived_files(body)
                    .map_err(|error| Failure::Wrong(format!("invalid archive: {error}")))?;
                check_equality("the archived files", &files, &expected)
            })?;
        }
        Ok(())
    }

    fn measure_ref_batches(&self, tag_names: &[String]) -> Result<()> {
        let oid = self.fixture.commit_oid.to_string();
        let expected: Vec<_> = tag_names.iter().map(|name| [name.clone(), oid.clone()]).collect();
        let route = format!("refs?prefix={TAG_PREFIX}&limit={MAX_TAG_COUNT}");
        self.measure_route("page of refs", Operation::PrefixListing, &route, |body| {
            check_equality("the refs", &extract_rows(body, "refs", ["/name", "/oid"])?, &expected)
        })?;
        let (request_body, expected) =
            (json!({"names": tag_names}).to_string(), json!({"oids": vec![oid; tag_names.len()]}));
        let send_request = async |client: &Client<'_>, (): &mut ()| {
            let request = client.remote.call_route("POST", "/ref-lookups", request_body.as_bytes(), 200);
            client
                .measure_request(Operation::RefLookup, request, async |body| {
                    check_equality("the lookup", &parse_json::<Value>(&body)?, &expected)
                })
                .await
        };
        self.measure_phase("ref lookups", async |_| Ok(()), send_request)
    }
}
