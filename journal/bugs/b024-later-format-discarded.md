# B24: a directory of a later format was discarded

- **Finder:** an independent tester (a model).
- **Symptom:** a later format with another layout was moved aside as corrupt.
- **Cause:** the layout and the `DAMAGED` marker were checked before the version.
- **Fix:** the version is checked first.
- **Cost:** none.
- **Test:** `damaged_objects::refuses_a_later_format_whatever_its_layout`.
