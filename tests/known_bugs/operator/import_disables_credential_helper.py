"""`repo import` ignores Git's credential helper if the source URL has a user name but no password.

Trigger: a source of the form `https://USER@HOST/PATH`, which several Git hosts show as their clone URL.
Expected: the import gets the password from the helper, as `git ls-remote` does with the same URL.
Actual: it sends an empty password, disables the helper, and fails.
With --control the URL has no user name.
"""

from operator_support import (
    ENVIRONMENT, IS_CONTROL, check_admin, check_program, create_source, describe_result, run_admin,
)
from support import Cluster, Verdict, run_test


def test_url_with_user_name(cluster: Cluster) -> Verdict:
    check_admin(cluster, "repo", "import", "old/app", create_source(cluster.root_directory / "source"))
    credential_file, config_file = cluster.root_directory / "credentials", cluster.root_directory / "gitconfig"
    address = cluster.addresses["west-1"]
    credential_file.write_text(f"http://alice:{cluster.issue_token('old/app', [])}@{address}\n")
    config_file.write_text(f"[credential]\nhelper = store --file {credential_file}\n")
    ENVIRONMENT["GIT_CONFIG_GLOBAL"] = str(config_file)
    url = f"http://{'' if IS_CONTROL else 'alice@'}{address}/old/app.git"
    check_program("git", "ls-remote", url)
    result = run_admin(cluster, "repo", "import", "acme/app", url)
    return result.returncode == 0, f"import: {describe_result(result)}"


run_test(test_url_with_user_name, "--set", "worker_threads=2")
