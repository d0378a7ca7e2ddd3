//! The operations on repositories and their tokens.

use serde::Deserialize;
use serde_json::json;

use super::{Remote, parse_json};
use crate::history::{Rejection, Request, Response};
use crate::http::HttpRequest;

impl Remote<'_> {
    pub fn create_repository(&self, default_branch: &str) -> Response {
        let http_request =
            HttpRequest::from_json("PUT", self.get_api_path(""), &json!({"default_branch": default_branch}));
        self.record_write(
            "create repository",
            Request::CreateRepository { default_branch: default_branch.into() },
            &http_request,
        )
    }

    pub fn delete_repository(&self) -> Response {
        self.record_write(
            "delete repository",
            Request::DeleteRepository,
            &HttpRequest::from_path("DELETE", self.get_api_path("")),
        )
    }

    pub fn undelete_repository(&self) -> Response {
        let http_request = HttpRequest::from_path("POST", self.get_api_path("/undelete"));
        self.record_write("undelete repository", Request::UndeleteRepository, &http_request)
    }

    pub fn purge_repository(&self) -> Response {
        let http_request = HttpRequest::from_path("DELETE", self.get_api_path("?purge=true"));
        self.record_write("purge repository", Request::PurgeRepository, &http_request)
    }

    pub fn rename_repository(&self, new_name: &str) -> Response {
        let http_request =
            HttpRequest::from_json("POST", self.get_api_path("/rename"), &json!({"name": new_name}));
        self.record_write(
            "rename repository",
            Request::RenameRepository { new_name: new_name.into() },
            &http_request,
        )
    }

    pub fn describe_repository(&self) -> Response {
        #[derive(Deserialize)]
        struct Description {
            default_branch: String,
        }
        self.record_operation("describe repository", Request::DescribeRepository, || {
            let body = self.send_request(&HttpRequest::from_path("GET", self.get_api_path("")))?;
            Ok(Response::DefaultBranch(parse_json::<Description>(&body)?.default_branch))
        })
    }

    /// The repository is one of the first two after `start_after`, if it exists.
    pub fn list_repository(&self, start_after: &str) -> Response {
        #[derive(Deserialize)]
        struct Page {
            repositories: Vec<String>,
        }
        let owner = self.repository.split('/').next().unwrap_or_default();
        let path = format!("/api/v1/repos/{owner}?start_after={start_after}&limit=2");
        self.record_operation("list repositories", Request::ListRepository, || {
            let page: Page = parse_json(&self.send_request(&HttpRequest::from_path("GET", path))?)?;
            Ok(match page.repositories.iter().any(|name| name == self.repository) {
                true => Response::Success,
                false => {
                    Response::Rejected(Rejection::RepositoryNotFound, format!("{:?}", page.repositories))
                }
            })
        })
    }
}
