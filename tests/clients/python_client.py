"""A libgit2 or dulwich client. tests/integration/other_clients.rs describes the arguments."""

import sys


def run_libgit2(command: str, url: str, directory: str, argument: str) -> None:
    import pygit2

    class Callbacks(pygit2.RemoteCallbacks):
        def push_update_reference(self, refname: str, message: str | None) -> None:
            if message:
                sys.exit(f"{refname}: {message}")

    if command == "clone":
        pygit2.clone_repository(url, directory, depth=int(argument))
    elif command == "fetch":
        pygit2.Repository(directory).remotes["origin"].fetch(depth=int(argument))
    else:
        remote = pygit2.Repository(directory).remotes.create_anonymous(url)
        remote.push([argument], callbacks=Callbacks())


def run_dulwich(command: str, url: str, directory: str, argument: str) -> None:
    from dulwich import porcelain

    if command == "clone":
        porcelain.clone(url, directory, depth=int(argument) or None)
    elif command == "fetch":
        porcelain.fetch(directory, "origin", depth=int(argument) or None)
    else:
        statuses = porcelain.push(directory, url, argument).ref_status or {}
        if any(statuses.values()):
            sys.exit(str(statuses))


{"libgit2": run_libgit2, "dulwich": run_dulwich}[sys.argv[1]](*sys.argv[2:])
