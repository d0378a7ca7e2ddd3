# Leads on the catalog, exports and Git clients

## Records that are never removed

The first two were decided from the code; nothing was run.

- **Stale catalog entries** break no promise. An entry is valid only while its root agrees, so a stale one gives no answer. There is at most one per name, on disk, and the next repository of that name replaces it. It can make a page of a listing short or empty, as the API states.
- **`clonable/` keys** break none. Each node has at most one per repository, with only its id, and no later repository has that id.
- **Revocations by id without `expires_at`** did: [B177](b177-revocations-by-id.md).

## `git_differential` could not see a false rejection

It repeated in version 2 each version 0 fetch that got the `--deepen` error. It now first computes the boundary itself, and requires that the clone has the parents of one of its commits.
The default seeds have nine such rejections. A server that was changed to reject every new boundary fails that assertion.

## A long poll got 503 after three changes of the default branch

Reproduced and fixed. Each change ends an attempt of the request, and three were allowed. Such an attempt no longer counts while `wait_seconds` have not elapsed.
Test: `default_branch::long_poll_outlasts_many_changes_of_the_default_branch`.

## `restore --overwrite` of a repository exactly at `max_refs_size`

Reproduced, and fixed later: [B202](b202-restore-at-ref-limit.md).
