"""A repository with a local work tree, for the reproductions of landings. This module is not a test."""

from __future__ import annotations

from typing import Any

from landing_support import MAIN, REPOSITORY, WorkTree, build_url, issue_landing_token
from support import Cluster


class Project(WorkTree):
    def __init__(self, cluster: Cluster, contents_by_path: dict[str, str]) -> None:
        super().__init__(cluster.root_directory / "work")
        self.cluster = cluster
        assert cluster.wait_until_ready(["east-1"], 60), "east-1 is not ready after 60 s"
        cluster.create_repository(REPOSITORY)
        self.token = issue_landing_token(cluster)
        self.base_oid = self.commit_files("Base", contents_by_path)
        self.push_main()

    def push_main(self) -> None:
        self.run_git("push", "--quiet", build_url(self.cluster), f"HEAD:{MAIN}")

    def checkout_commit(self, oid: str) -> None:
        self.run_git("checkout", "--quiet", "--detach", oid)

    def fetch_main(self) -> str:
        self.run_git("fetch", "--quiet", build_url(self.cluster), MAIN)
        return self.run_git("rev-parse", "FETCH_HEAD")

    def commit_on(self, parent_oid: str, message: str, contents_by_path: dict[str, str]) -> str:
        self.checkout_commit(parent_oid)
        return self.commit_files(message, contents_by_path)

    def push_commit(self, message: str, contents_by_path: dict[str, str]) -> str:
        """Commits on the tip of the branch, and pushes directly."""
        oid = self.commit_on(self.fetch_main(), message, contents_by_path)
        self.push_main()
        return oid

    def try_landing(self, oid: str, method: str = "rebase") -> tuple[int, Any]:
        self.run_git("push", "--quiet", build_url(self.cluster), f"{oid}:refs/heads/source-{oid}")
        request = {"target": MAIN, "source_oid": oid, "method": method}
        return self.cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/merges", request, self.token)

    def land_commit(self, oid: str, method: str = "rebase") -> None:
        status, body = self.try_landing(oid, method)
        assert status in (200, 201), f"landing of oid={oid}: status={status}, body={body}"
