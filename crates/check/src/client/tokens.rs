//! The operations on tokens.

use serde::Deserialize;
use serde_json::json;

use super::{Remote, parse_json};
use crate::history::{Request, Response, Update};
use crate::http::HttpRequest;

/// Five years, so that the tokens stay valid on a node whose clock jumps ahead.
const TOKEN_TTL_SECONDS: u64 = 5 * 365 * 86_400;

#[derive(Clone, Deserialize)]
pub struct IssuedToken {
    pub token: String,
    id: String,
}

impl Remote<'_> {
    /// Issues a token that may write `patterns`. The request is not recorded.
    pub fn issue_token(&self, patterns: &[String]) -> Result<String, Response> {
        self.issue_expiring_token(patterns, TOKEN_TTL_SECONDS).map(|issued_token| issued_token.token)
    }

    pub fn issue_expiring_token(
        &self,
        patterns: &[String],
        ttl_seconds: u64,
    ) -> Result<IssuedToken, Response> {
        let body = json!({"repository": self.repository, "write": patterns, "ttl_seconds": ttl_seconds});
        self.post_token(&body)
    }

    pub fn issue_landing_token(&self, write_pattern: &str, land_pattern: &str) -> Result<String, Response> {
        let body = json!({
            "repository": self.repository, "write": [write_pattern], "land": [land_pattern],
            "ttl_seconds": TOKEN_TTL_SECONDS,
        });
        self.post_token(&body).map(|issued_token| issued_token.token)
    }

    fn post_token(&self, body: &serde_json::Value) -> Result<IssuedToken, Response> {
        parse_json(&self.send_request(&HttpRequest::from_json("POST", "/api/v1/tokens".into(), body))?)
    }

    pub fn revoke_token(&self, IssuedToken { token, id }: &IssuedToken) -> Response {
        let http_request =
            HttpRequest::from_json("POST", "/api/v1/tokens/revoke".into(), &json!({"token": token}));
        self.record_write("revoke token", Request::RevokeToken { id: id.clone() }, &http_request)
    }

    /// Lists or deletes a ref that never exists, so no value changes.
    pub fn use_token(&self, IssuedToken { token, id }: &IssuedToken, is_write: bool) -> Response {
        let name = format!("refs/heads/revoked/{id}-{}", self.node.name);
        let http_request = match is_write {
            true => self.create_transaction_request(&[Update { name, old_oid: None, new_oid: None }]),
            false => HttpRequest::from_path("GET", self.get_api_path(&format!("/refs?prefix={name}"))),
        };
        Remote { token, ..*self }.record_write(
            "use token",
            Request::UseToken { id: id.clone() },
            &http_request,
        )
    }
}
