# B851: `events` skipped events if the directory of its cursor file was missing

- **Status:** fixed. The fix of B773 caused it, so no release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** With `--cursor-file` in an absent directory, as on an unmounted volume, the command started at the present position and exited with 0.
- **Cause:** `replace_file` creates missing directories, and does not sync their parents.
- **Fix:** The command fails before its first request if the directory is missing.
- **Cost:** None.
- **Tests:** `command_faults::rejects_a_cursor_file_in_a_missing_directory`.
