# B467: tar readers extracted wrong files from an archive with a long name

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** The npm package `tar` wrote the file as `src/long-path`, and BusyBox stopped with "invalid tar magic".
- **Cause:** The extended header of the `tar` crate has an empty name.
- **Fix:** The archive builds that header like its global one, with a name, a mode and an owner.
- **Cost:** None.
- **Tests:** `refquorum-git`, `archives::names_each_extended_header`. No test runs those two readers.
