//! The client-facing HTTP layer of a node: Git smart HTTP, the JSON API, tokens and metrics.
//!
//! `route` parses a request, `dispatch` authenticates it and calls a handler in `smart_http` or `api`, and
//! `proxy` passes it to a peer if the handler cannot answer here. `docs/api.md` is the reference.

mod access;
mod api;
mod audit_log;
mod blocking;
mod body;
mod budget;
mod call;
mod catalog_limits;
mod clone_queue;
mod connection;
mod dispatch;
mod error;
mod error_message;
mod hot_repositories;
mod idempotency;
mod listener;
mod listing;
mod log_output;
mod metrics;
mod node;
mod peer_requests;
mod proxy;
mod proxy_pacing;
mod read_batch;
mod request_rates;
mod response;
mod route;
mod route_proxy;
mod smart_http;
mod state;
mod task_queue;
mod tls;
mod token;
mod token_expiry;

pub use error::NodeError;
pub use log_output::LogWriter;
pub use node::run_node;
pub use token::sign_admin_token;
