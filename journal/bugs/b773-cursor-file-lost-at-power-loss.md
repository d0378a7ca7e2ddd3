# B773: a power loss removed the first cursor file

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** After a power loss directly after the first `events --cursor-file`, the next run started at the present, and skipped events silently.
- **Cause:** The command synced the file, but not its directory.
- **Fix:** It uses `replace_file`, like the other small files.
- **Cost:** One more sync per page.
- **Tests:** `command_faults::syncs_the_directory_of_a_cursor_file`.
