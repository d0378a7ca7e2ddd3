# B601: an import omitted the refs of an unreadable directory

- **Finder:** an independent tester (a model).
- **Symptom:** The import exited with 0. Loose refs were missing, packed ones had outdated values, and `--overwrite` deleted and rewound branches.
- **Cause:** Git takes a directory that it cannot list for an empty one. It also skips a dangling link below `refs/` or as `packed-refs`, a symbolic ref without a target, and an unreadable `PATH/.git` in favor of `PATH.git`.
- **Fix:** For a path or a `file` URL, the import first reads every loose ref and fails for any error. It then requires each unchanged value in what Git has listed or cloned, and reports symbolic refs without a target. `GIT_REF_PARANOIA` is always 1. The refs that a server omits stay undetectable.
- **Rejected options, none measured:** A walk without the comparison would miss an error that only Git gets.
- **Cost:** One or two more `git` processes, and one more read of the loose refs.
- **Tests:** `transfer_faults::import_fails_for_refs_that_git_cannot_read` and `import_lists_a_symbolic_ref_without_a_target`.
