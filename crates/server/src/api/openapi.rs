//! The OpenAPI document. `docs/openapi.json` is a copy, which a test keeps current.

use std::sync::LazyLock;

use serde_json::{Value, json};
use utoipa::OpenApi;

use super::{
    archive, audit, cluster, commits, comparison, contents, divergences, events, files, log, merges,
    ref_lookups, refs, repositories, tokens, trees,
};
use crate::response::{ErrorResponse, JSON_TYPE, Response, build_ok_response};
use crate::route::Route;

#[derive(OpenApi)]
#[openapi(
    info(title = "refquorum", description = "Any node answers for any repository."),
    servers((url = "/api/v1")),
    components(schemas(ErrorResponse)),
    paths(
        repositories::list_repositories,
        repositories::list_all_repositories,
        repositories::create_repository,
        repositories::describe_repository,
        repositories::update_repository,
        repositories::delete_repository,
        repositories::undelete_repository,
        repositories::rename_repository,
        repositories::list_replicas,
        audit::list_unclonable_refs,
        repositories::collect_garbage,
        refs::list_refs,
        refs::read_ref,
        ref_lookups::look_up_refs,
        refs::update_refs,
        refs::list_history,
        events::read_repository_events,
        events::read_cluster_events,
        contents::read_commit,
        trees::read_tree,
        files::read_file,
        files::read_blob,
        archive::read_archive,
        log::list_commits,
        log::find_merge_bases,
        comparison::compare_revisions,
        commits::create_commit,
        merges::create_merge,
        tokens::issue_token,
        tokens::issue_service_token,
        tokens::revoke_token,
        tokens::list_revocations,
        cluster::describe_cluster,
        cluster::list_routes,
        cluster::form_cells,
        cluster::drain_node,
        cluster::replace_node,
        cluster::declare_node_lost,
        cluster::declare_site_lost,
        cluster::check_stop,
        cluster::activate_node,
        cluster::remove_node,
        cluster::recover_groups,
        cluster::upgrade_cluster,
        divergences::list_divergences,
        divergences::resolve_divergence,
        cluster::create_dedication,
        cluster::delete_dedication,
        cluster::delete_group_dedication,
    )
)]
struct Document;

static DOCUMENT: LazyLock<String> = LazyLock::new(|| {
    let mut document = serde_json::to_value(Document::openapi()).expect("the document is valid JSON");
    document["components"]["securitySchemes"] =
        json!({"bearer": {"type": "http", "scheme": "bearer"}, "basic": {"type": "http", "scheme": "basic"}});
    document["security"] = json!([{"bearer": []}, {"basic": []}]);
    for (path, item) in document["paths"].as_object_mut().into_iter().flatten() {
        for (method, operation) in item.as_object_mut().into_iter().flatten() {
            complete_operation(operation);
            let (method, path) =
                (method.to_uppercase().parse().expect("a key is a method"), format!("/api/v1{path}"));
            if Route::parse_request(&method, &path, None).is_ok_and(Route::accepts_idempotency_key) {
                add_idempotency_key(operation);
            }
        }
        let names = path.split('/').filter_map(|part| part.strip_prefix('{')?.strip_suffix('}'));
        item["parameters"] = names.map(describe_path_parameter).collect();
    }
    format!("{document:#}\n")
});

/// Adds what all operations share.
fn complete_operation(operation: &mut Value) {
    operation["responses"]["default"] = json!({
        "description": "After 4xx or 503 a write did not happen and never will. After 504 it may have.",
        "content": {"application/json": {"schema": {"$ref": "#/components/schemas/ErrorResponse"}}},
    });
}

fn add_idempotency_key(operation: &mut Value) {
    let description = "Of the requests with one key, method, path and body in 24 hours, at most one takes effect. \
        The others get its result.";
    let schema = json!({"type": "string", "pattern": "^[!-~]{1,128}$"});
    let header =
        json!({"name": "Idempotency-Key", "in": "header", "description": description, "schema": schema});
    operation["parameters"] =
        operation["parameters"].as_array().into_iter().flatten().cloned().chain([header]).collect();
}

fn describe_path_parameter(name: &str) -> Value {
    let description = match name {
        "owner" => "The part of the repository name before the slash",
        "ref" => "A full ref name, such as `refs/heads/main`",
        "revision" => "`HEAD`, a full or short ref name, or a full oid",
        "oid" => "A full oid",
        "group" => "The number of a placement group",
        "path" => "Relative to the root of the tree",
        _ => "A name",
    };
    json!({"name": name, "in": "path", "required": true, "description": description, "schema": {"type": "string"}})
}

pub(crate) fn serve_document() -> Response {
    build_ok_response(JSON_TYPE, DOCUMENT.as_str())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checked_in_document_is_current() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/openapi.json");
        if std::env::var_os("UPDATE_OPENAPI").is_some() {
            std::fs::write(path, &*DOCUMENT).unwrap();
        }
        let is_current = std::fs::read_to_string(path).unwrap() == *DOCUMENT;
        assert!(
            is_current,
            "docs/openapi.json is outdated; run UPDATE_OPENAPI=1 cargo test -p refquorum-server"
        );
    }

    #[test]
    fn every_documented_operation_has_a_route() {
        let document = serde_json::to_value(Document::openapi()).unwrap();
        for (path, item) in document["paths"].as_object().unwrap() {
            let path = format!("/api/v1{}", path.replace("{ref}", "refs/heads/a").replace(['{', '}'], ""));
            for method in item.as_object().unwrap().keys() {
                let route = Route::parse_request(&method.to_uppercase().parse().unwrap(), &path, None);
                assert!(route.is_ok(), "{method} {path}");
            }
        }
    }
}
