# B450: the advice of an erasure purged an unrelated repository

- **Finder:** an independent tester (a model).
- **Symptom:** An erasure listed the name of a deleted fork, which an unrelated repository had taken. The documented `repo purge` erased that one.
- **Cause:** The output had only the name, and the manual omitted `--deleted-only`.
- **Fix:** For a deleted relative, the output is the whole command with `--deleted-only`. The 504 of an unfinished purge always advises that option too.
- **Rejected option:** A hint only if the name is in use is outdated once someone takes the name.
- **Limit:** The command also purges other deleted repositories of that name, as the output says. A stack is purged from its bottom.
- **Test:** `forks::erasure_names_restored_relatives_and_prints_commands_that_keep_live_repositories`.
