# B910: the archive of an ordinary monorepo exceeded `max_traversal_cost`

- **Status:** fixed. The fix of B482 caused it, and no release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** 30,000 paths of 131 bytes under 20 patterns such as `**/src/test/resources/kind07/**/*.bin` got 422 after 0.2 s. Release 0.7.0 serves them.
- **Cause:** Each pattern was charged its worst case for each path, and that charge rose sixteenfold at a product of 4,096 bytes.
- **Fix:** A linear search for the pattern's literal parts ([B944](b944-archive-under-patterns-with-common-literal.md)) precedes the match, so only the paths that have them are charged the worst case. Only the steps beyond 4,096 lose the discount.
- **Changed test:** The path of `charges_wildcard_patterns_before_their_match` now ends with the pattern's last letter. Without that letter, its match is no longer expensive.
- **Tests:** `refquorum-git`, `archives::archives_long_paths_under_many_directory_patterns`.
