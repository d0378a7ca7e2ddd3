//! Creation, rename, deletion and listing of repositories.

use anyhow::Result;
use serde_json::{Value, json};

use super::{Client, Scenario, check_equality};
use crate::client::retry_step;
use crate::recorder::Operation;
use crate::remote::{Remote, Repository, parse_json};
use crate::worker::WorkerGroup;

const MAX_PAGE_SIZE: usize = 1000;
const SETUP_CONCURRENCY: usize = 64;

impl Scenario<'_> {
    pub(super) fn measure_repositories(&self) -> Result<()> {
        self.measure_phase(
            "repository lifecycle",
            async |_| Ok(0),
            async |client, index| {
                *index += 1;
                self.send_lifecycle(client, *index).await
            },
        )?;

        let owner = Repository::from_name(format!("api-{}", self.run.seed));
        let format_name = |index| format!("{}/{index:04}", owner.name);
        let names: Vec<_> = (0..self.options.entry_count.min(MAX_PAGE_SIZE)).map(format_name).collect();
        let group = WorkerGroup::from_concurrency(self.run, "setup", SETUP_CONCURRENCY);
        group.run_closed_loop(self.run, names.len(), SETUP_CONCURRENCY, async |worker, index| {
            let repository = Repository::from_name(names[index].clone());
            retry_step(async || worker.get_remote(0, &repository).create_repository().await).await?;
            Ok(true)
        })?;
        for (name, limit) in [("small page", 10), ("large page", MAX_PAGE_SIZE)] {
            let (query, expected) = (format!("?limit={limit}"), json!(names[..limit.min(names.len())]));
            self.measure_phase(
                name,
                async |_| Ok(()),
                async |client, ()| {
                    let request =
                        Remote { repository: &owner, ..client.remote }.call_route("GET", &query, &[], 200);
                    let check_answer = async |body: Vec<u8>| {
                        check_equality("the page", &parse_json::<Value>(&body)?["repositories"], &expected)
                    };
                    client.measure_request(Operation::RepositoryListing, request, check_answer).await
                },
            )?;
        }
        Ok(())
    }

    /// Creates, renames and deletes a repository, and checks each step through another node.
    async fn send_lifecycle(&self, client: &Client<'_>, index: usize) -> Option<()> {
        let [old, new] = ["old", "new"].map(|suffix| {
            Repository::from_name(format!("bench/api-{}-{}-{index}-{suffix}", self.run.seed, client.id))
        });
        let rename_body = json!({"name": new.name}).to_string();
        let steps = [
            (Operation::RepositoryCreation, &old, "PUT", "", "", 201, &[(&old, 200)][..]),
            (
                Operation::RepositoryRename,
                &old,
                "POST",
                "/rename",
                &rename_body,
                200,
                &[(&new, 200), (&old, 404)],
            ),
            (Operation::RepositoryDeletion, &new, "DELETE", "", "", 204, &[(&new, 404)]),
        ];
        for (operation, repository, method, route, body, status, expected_statuses) in steps {
            let request =
                Remote { repository, ..client.remote }.call_route(method, route, body.as_bytes(), status);
            let check_answer = async |_| {
                for &(repository, status) in expected_statuses {
                    Remote { repository, ..client.get_other_remote() }
                        .call_route("GET", "", &[], status)
                        .await?;
                }
                Ok(())
            };
            client.measure_request(operation, request, check_answer).await?;
        }
        Some(())
    }
}
