"""An operator must be able to end a dedication after its repository was purged.

Trigger: the group of a repository is dedicated to five nodes, and the repository is then purged.
Expected: the purge or `cluster undedicate` ends the dedication.
Actual: `cluster undedicate` fails with "repository not found", and no route takes the group number that
`cluster status` shows. The five nodes stay reserved, and `cluster remove` refuses each of them.
Control: the repository is not purged.
"""

from membership_support import IS_CONTROL, get_status, run_command
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"


def test_dedication(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    nodes = "east-3,east-4,west-3,west-4,far-2"
    result = run_command(cluster, "east-1", "cluster", "dedicate", REPOSITORY, nodes, "--timeout", "60s")
    assert result.returncode == 0, f"dedicate: {result.stderr}"
    if not IS_CONTROL:
        status, body = cluster.call_api("east-1", "DELETE", f"repos/{REPOSITORY}?purge=true")
        assert status in (204, 504, 409, 422), f"purge: status={status}, body={body}"
    release = run_command(cluster, "east-1", "cluster", "undedicate", REPOSITORY, "--timeout", "60s")
    dedicated_groups = get_status(cluster, "east-1")["dedicated_groups"]
    run_command(cluster, "east-1", "cluster", "drain", "east-4", "--timeout", "60s")
    removal = run_command(cluster, "east-1", "cluster", "remove", "east-4", "--timeout", "60s")
    return not dedicated_groups, (
        f"undedicate: exit code={release.returncode}, stderr={release.stderr.strip()!r}; "
        f"dedicated_groups={dedicated_groups}; remove after drain: exit code={removal.returncode}, "
        f"stderr={removal.stderr.strip()!r}"
    )


run_test(test_dedication, "--sites", "east=4,west=4,far=2", "--set", "group_count=8", "--set", "worker_threads=2")
