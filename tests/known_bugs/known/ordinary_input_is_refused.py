"""Three ordinary inputs are refused or misread.

Triggers: the name `acme/.github`; the URL `HOST//acme/app.git`, from a base URL with a final slash; a comment after the
path in an import list.
Expected: each works.
Actual: the name is rejected, the repository is not found, and the comment becomes part of the path.
With --control the name has no dot, the URL has one slash, and the comment has its own line.
"""

from known_support import IS_CONTROL, REPOSITORY, THREAD_OPTIONS, build_git_url, create_source, describe_result, run_admin, run_program
from support import Cluster, Verdict, run_test


def test_ordinary_input(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    source, list_file = create_source(cluster.root_directory / "source"), cluster.root_directory / "sources.txt"
    list_file.write_text("acme/imported source" + ("\n" if IS_CONTROL else "  ") + "# owned by the tools team\n")
    results = {
        "name": run_admin(cluster, "repo", "import", "acme/github" if IS_CONTROL else "acme/.github", source),
        "url": run_program("git", "ls-remote", build_git_url(cluster, repository=REPOSITORY if IS_CONTROL else f"/{REPOSITORY}")),
        "comment": run_admin(cluster, "repo", "import", "--list", list_file),
    }
    failures = {name: result for name, result in results.items() if result.returncode}
    for name, result in failures.items():
        print(f"{name}: {describe_result(result)}")
    return not failures, f"failed inputs={list(failures)}"


run_test(test_ordinary_input, *THREAD_OPTIONS)
