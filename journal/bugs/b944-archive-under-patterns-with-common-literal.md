# B944: an archive exceeded `max_traversal_cost` if all paths had the longest literal of its patterns

- **Status:** fixed. It was a remainder of [B910](b910-archive-of-long-paths-rejected.md), and no release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** 100,000 Java paths of 131 bytes under 20 patterns such as `**/src/main/java/**/generated07/*.java` got 422 after 0.9 s. Release 0.7.0 serves them.
- **Cause:** The search before a match covered only the longest literal part. Every path had it, and was charged the worst case of each pattern.
- **Fix:** The search covers all literal parts, in their order, and is still linear.
- **Remainder:** [B1071](b1071-archive-under-bracket-patterns.md).
- **Test:** `refquorum-git`, `archives::archives_long_paths_that_all_have_the_longest_literal_of_each_pattern`.
