//! Reads of refs, files, trees, commits and ref history, and the issue of tokens.

use anyhow::Result;
use refquorum_git::ObjectKind;
use serde::Deserialize;
use serde_json::{Value, json};

use super::fixture::{LARGE_FILE_PATH, LARGE_TREE_PATH, SMALL_FILE_PATH, SMALL_TREE_PATH};
use super::{Client, Scenario, check_equality};
use crate::failure::Failure;
use crate::protocol::RefUpdate;
use crate::recorder::Operation;
use crate::ref_table::MAIN_REF;
use crate::remote::parse_json;
use crate::worker::run_on_worker;

const HISTORY_REF: &str = "refs/heads/history";
const HISTORY_LENGTH: usize = 250;

#[derive(Debug, Deserialize, PartialEq)]
struct TreeBody {
    oid: String,
    entries: Vec<EntryBody>,
}

#[derive(Debug, Deserialize, PartialEq)]
struct EntryBody {
    name: String,
    mode: String,
    r#type: String,
    oid: String,
}

impl Scenario<'_> {
    pub(super) fn measure_reads(&self) -> Result<()> {
        let fixture = &self.fixture;
        let expected = json!({"name": MAIN_REF, "oid": fixture.commit_oid.to_string()});
        self.measure_route("ref", Operation::RefLookup, MAIN_REF, |body| {
            check_equality("the ref", &parse_json::<Value>(body)?, &expected)
        })?;
        for (name, path, content) in [
            ("small file", SMALL_FILE_PATH, &fixture.small_content),
            ("large file", LARGE_FILE_PATH, &fixture.large_content),
        ] {
            self.measure_route(name, Operation::FileRead, &format!("files/{path}"), |body| {
                check_equality(path, body, content)
            })?;
        }
        for (name, path) in [("small tree", SMALL_TREE_PATH), ("large tree", LARGE_TREE_PATH)] {
            let tree = fixture.root.get_descendant(path);
            let entries = tree.children.iter().map(|child| EntryBody {
                name: child.name.clone(),
                mode: format!("{:06o}", child.get_mode().0),
                r#type: ObjectKind::Blob.to_string(),
                oid: child.oid.to_string(),
            });
            let expected = TreeBody { oid: tree.oid.to_string(), entries: entries.collect() };
            self.measure_route(name, Operation::TreeRead, &format!("trees/{path}"), |body| {
                check_equality(path, &parse_json::<TreeBody>(body)?, &expected)
            })?;
        }
        for (name, revision) in
            [("commit by ref", MAIN_REF), ("commit by oid", &fixture.commit_oid.to_string())]
        {
            self.measure_route(name, Operation::CommitRead, &format!("commits/{revision}"), |body| {
                let body: Value = parse_json(body)?;
                let [oid, tree, author, committer, message] =
                    ["oid", "tree", "author", "committer", "message"]
                        .map(|field| body[field].as_str().unwrap_or_default());
                let text = format!("tree {tree}\nauthor {author}\ncommitter {committer}\n\n{message}");
                check_equality(
                    "the commit",
                    (oid, &text),
                    (&fixture.commit_oid.to_string(), &fixture.commit_text),
                )
            })?;
        }
        self.measure_history()?;
        self.measure_phase(
            "token",
            async |_| Ok(()),
            async |client, ()| {
                let check_token = async |token: String| {
                    let value =
                        client.get_other_remote().replace_token(Some(&token)).look_up_ref(MAIN_REF).await?;
                    check_equality(MAIN_REF, value, Some(fixture.commit_oid))
                };
                client
                    .measure_request(Operation::TokenIssue, client.remote.create_token(MAIN_REF), check_token)
                    .await
            },
        )
    }

    /// Times GET requests of `route`, which is relative to the repository.
    pub(super) fn measure_route(
        &self,
        name: &str,
        operation: Operation,
        route: &str,
        check_body: impl Fn(&[u8]) -> Result<(), Failure> + Sync,
    ) -> Result<()> {
        let route = format!("/{route}");
        let send_request = async |client: &Client<'_>, (): &mut ()| {
            let request = client.remote.call_route("GET", &route, &[], 200);
            client.measure_request(operation, request, async |body| check_body(&body)).await
        };
        self.measure_phase(name, async |_| Ok(()), send_request)
    }

    fn measure_history(&self) -> Result<()> {
        let oids = run_on_worker(self.run, async |worker| {
            let (remote, mut oids) = (worker.get_remote(0, &self.fixture.repository), Vec::new());
            for _ in 0..HISTORY_LENGTH.min(self.options.entry_count) {
                let (oid, pack) =
                    self.fixture.build_pack(self.fixture.commit_oid, &mut worker.random.borrow_mut());
                let update = RefUpdate { name: HISTORY_REF, old: oids.last().copied(), new: Some(oid) };
                remote.apply_updates(&[update], &pack).await?;
                oids.push(oid);
            }
            Ok(oids)
        })?;
        let values: Vec<Value> =
            oids.iter().rev().map(|oid| oid.to_string().into()).chain([Value::Null]).collect();
        for (name, limit) in [("short history", 1), ("long history", HISTORY_LENGTH)] {
            let route = format!("history/{HISTORY_REF}?limit={limit}");
            self.measure_route(name, Operation::HistoryRead, &route, |body| {
                let body: Value = parse_json(body)?;
                let changes = body["changes"].as_array().map_or(&[][..], Vec::as_slice);
                // A replica that caught up reports several updates as one change.
                let (mut current, mut older_values) = (&values[0], values[1..].iter());
                for change in changes {
                    check_equality("new_oid in the history", &change["new_oid"], current)?;
                    current = older_values.find(|value| **value == change["old_oid"]).ok_or_else(|| {
                        Failure::Wrong(format!(
                            "old_oid of {change} is not an earlier value of {HISTORY_REF}"
                        ))
                    })?;
                }
                let expected_length = if current.is_null() { changes.len().min(limit) } else { limit };
                check_equality("the length of the history", changes.len(), expected_length)
            })?;
        }
        Ok(())
    }
}
