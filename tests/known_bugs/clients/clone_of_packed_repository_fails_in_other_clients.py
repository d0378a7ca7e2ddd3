"""gitoxide and go-git must be able to clone a repository after it has been packed.

Trigger: a repository reaches 4,096 objects and is packed, and two branches then change one file. The pack of a clone
has ref deltas whose bases are in the same pack, although the client has requested `ofs-delta`. Stock Git's server
sends offset deltas for those.
Expected: full and depth-1 clones succeed, as they do from stock Git's server.
Actual: gix 0.85 fails both with `PackEntryDecode(NotFound ...)`. go-git 5.14 fails the full clone with "reference delta
not found". gix 0.92, the only tested version, accepts such a pack.
Control: the same history with 100 files instead of 4,200, which is not packed.

The first run builds a gix 0.85 client with cargo in the temporary directory. The variable CLONE_CLIENT selects another
program with the arguments `clone URL DIRECTORY DEPTH`.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from clients_support import GIT_ENVIRONMENT, RoutingProxy, StockServer, create_bare_repository, create_commit, run_git
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"
PACKING_WAIT_SECONDS = 15
CLIENT_MANIFEST = """
[package]
name = "clone-client"
version = "0.0.0"
edition = "2024"
[workspace]
[dependencies]
gix = { version = "=0.85.0", default-features = false, features = ["blocking-http-transport-curl-openssl", "sha1"] }
[profile.dev]
debug = false
"""
CLIENT_SOURCE = """
use gix::remote::fetch::Shallow;
fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let shallow = arguments[4].parse().map_or(Shallow::NoChange, Shallow::DepthAtRemote);
    let mut clone = gix::prepare_clone(arguments[2].as_str(), &arguments[3])?.with_shallow(shallow);
    clone.fetch_only(gix::progress::Discard, &std::sync::atomic::AtomicBool::new(false))?;
    Ok(())
}
"""


def build_client() -> str:
    directory = Path(tempfile.gettempdir()) / "gix-0.85-clone-client"
    binary = directory / "target/debug/clone-client"
    if not binary.exists():
        (directory / "src").mkdir(parents=True, exist_ok=True)
        (directory / "Cargo.toml").write_text(CLIENT_MANIFEST)
        (directory / "src/main.rs").write_text(CLIENT_SOURCE)
        subprocess.run(["cargo", "build", "--quiet", "--jobs=4", "--target-dir=target"], cwd=directory, check=True)
    return str(binary)


def test_clone(cluster: Cluster) -> Verdict:
    client = os.environ.get("CLONE_CLIENT") or build_client()
    cluster.create_repository(REPOSITORY)
    source = create_bare_repository(cluster.root_directory / "stock" / "source.git")
    # The proxy adds the token, because gitoxide sends no credentials over plain HTTP.
    url = f"{RoutingProxy(lambda *_: cluster.addresses['east-1'], cluster.admin_token).url}/{REPOSITORY}.git"
    stock_url = f"{StockServer(source.parent).url}/source.git"

    def push_commit(branch: str, parent_oids: list[str], files: dict[str, str]) -> str:
        oid = create_commit(source, branch, parent_oids, files)
        run_git(source, "push", url, branch)
        return oid

    def run_clone(clone_url: str, depth: int) -> str:
        with tempfile.TemporaryDirectory(dir=cluster.root_directory) as directory:
            command = [client, "clone", clone_url, f"{directory}/clone", str(depth)]
            result = subprocess.run(command, capture_output=True, text=True, env=GIT_ENVIRONMENT, timeout=60)
        return result.stderr.strip() if result.returncode else ""

    text = "".join(f"line {index * index * 7919}\n" for index in range(200))
    first_oid = push_commit("main", [], {"README": text})
    second_oid = push_commit("main", [first_oid], {"README": text + "2\n"})
    third_oid = push_commit("main", [second_oid], {"README": text + "2\n3\n"})
    file_count = 100 if "--control" in sys.argv else 4200
    large_oid = push_commit("main", [third_oid], {f"d{index % 64}/f{index}": str(index) for index in range(file_count)})
    time.sleep(PACKING_WAIT_SECONDS)
    first_error = run_clone(url, 1)
    push_commit("topic", [second_oid], {"README": text + "2\ntopic\n"})
    push_commit("main", [large_oid], {"README": text + "2\n3\n4\n"})

    stock_errors = [run_clone(stock_url, depth) for depth in (0, 1)]
    assert not any(stock_errors), f"clones from stock Git's server failed: {stock_errors}"
    errors = {"first depth-1 clone": first_error, "full clone": run_clone(url, 0), "depth-1 clone": run_clone(url, 1)}
    return not any(errors.values()), f"file_count={file_count}, errors={errors}"


run_test(test_clone)
