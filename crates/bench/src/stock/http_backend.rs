//! Stock Git: a CGI front for `git http-backend` on a tuned reftable repository.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use http::{Request, Response};
use tempfile::TempDir;
use tokio::io::AsyncWriteExt;
use tokio::sync::Semaphore;

use super::local_server::LocalServer;
use super::{create_git_command, run_git};

const PROCESSES_PER_CORE: usize = 2;
const REPOSITORY_SETTINGS: [(&str, &str); 8] = [
    ("http.receivePack", "true"),
    // The same durability as refquorum: objects and refs are synced before the acknowledgement.
    ("core.fsync", "committed,reference"),
    ("core.fsyncMethod", "batch"),
    // Concurrent pushes wait for the repository's one lock instead of failing.
    ("reftable.lockTimeout", "10000"),
    ("receive.autoGc", "false"),
    ("gc.auto", "0"),
    ("uploadpack.allowAnySHA1InWant", "true"),
    ("pack.writeBitmapLookupTable", "true"),
];

pub struct StockGit {
    pub version: String,
    server: LocalServer,
    root_directory: TempDir,
}

impl StockGit {
    pub const REPOSITORY_NAME: &str = "monorepo";

    /// Serves a new repository in a temporary directory under `parent_directory`.
    pub fn start_server(parent_directory: &Path) -> Result<Self> {
        let root_directory = std::fs::create_dir_all(parent_directory)
            .and_then(|()| TempDir::with_prefix_in("stock-git-", parent_directory))
            .with_context(|| format!("cannot create a directory in {}", parent_directory.display()))?;
        let root = Arc::new(root_directory.path().canonicalize()?);
        let version = run_git(&root, None, &["version"])?;
        let process_permits = Arc::new(Semaphore::new(PROCESSES_PER_CORE * crate::run::get_core_count()));
        let server = LocalServer::start_server(4, move |request| {
            let (root, process_permits) = (root.clone(), process_permits.clone());
            async move {
                let permit = process_permits.acquire_owned().await?;
                // The task outlives a client that disconnects, so the permit covers the whole process.
                tokio::spawn(async move { (run_backend(&root, request).await, permit).0 }).await?
            }
        })?;
        let stock_git = Self { version, server, root_directory };
        let path = stock_git.get_repository_path();
        std::fs::create_dir(&path)?;
        run_git(&path, None, &["init", "--bare", "--ref-format=reftable", "--initial-branch=main"])
            .context("--stock-git needs Git 2.45 or later")?;
        for (key, value) in REPOSITORY_SETTINGS {
            run_git(&path, None, &["config", key, value])?;
        }
        Ok(stock_git)
    }

    pub fn get_url(&self) -> String {
        self.server.get_url()
    }

    pub fn repack_repository(&self) -> Result<()> {
        let commands: [&[&str]; 3] = [
            &["repack", "-a", "-d", "--write-bitmap-index"],
            &["commit-graph", "write", "--reachable"],
            &["pack-refs", "--all"],
        ];
        commands
            .iter()
            .try_for_each(|arguments| run_git(&self.get_repository_path(), None, arguments).map(drop))
    }

    fn get_repository_path(&self) -> PathBuf {
        self.root_directory.path().join(format!("{}.git", Self::REPOSITORY_NAME))
    }
}

async fn run_backend(root: &Path, request: Request<Bytes>) -> Result<Response<Bytes>> {
    let mut command = tokio::process::Command::from(create_git_command("git-http-backend", root, None));
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
    command.env("GIT_PROJECT_ROOT", root).env("GIT_HTTP_EXPORT_ALL", "1");
    command.env("REQUEST_METHOD", request.method().as_str()).env("PATH_INFO", request.uri().path());
    command.env("QUERY_STRING", request.uri().query().unwrap_or_default());
    command.env("CONTENT_LENGTH", request.body().len().to_string());
    for (variable, header) in [
        ("CONTENT_TYPE", "content-type"),
        ("HTTP_CONTENT_ENCODING", "content-encoding"),
        ("HTTP_GIT_PROTOCOL", "git-protocol"),
    ] {
        command.envs(request.headers().get(header).and_then(|value| Some((variable, value.to_str().ok()?))));
    }
    let mut child = command.spawn()?;
    let mut input = child.stdin.take().context("the child has no standard input")?;
    let write_body = async move { input.write_all(request.body()).await };
    // Git can answer without reading the whole body, so a write error is no failure.
    let output = Bytes::from(tokio::join!(write_body, child.wait_with_output()).1?.stdout);

    let mut headers = [httparse::EMPTY_HEADER; 16];
    let httparse::Status::Complete((length, headers)) = httparse::parse_headers(&output, &mut headers)?
    else {
        anyhow::bail!("git http-backend ended inside its headers");
    };
    let response = headers.iter().fold(Response::builder(), |response, header| match header.name {
        "Status" => response.status(header.value.get(..3).unwrap_or_default()),
        name => response.header(name, header.value),
    });
    Ok(response.body(output.slice(length..))?)
}
