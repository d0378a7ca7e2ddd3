# B1071: an archive got 422 under patterns with a bracket

- **Status:** fixed. It was the remainder of B910 and B944, and no release had it.
- **Finder:** an independent tester (a model).
- **Symptom:** 100,000 paths under 20 patterns such as `**/[Ss]rc/main/java/**/generated07/*.java` exceeded `max_traversal_cost`.
- **Cause:** `contains_literals` stopped at the first bracket or escape, so each path was charged the worst case of each pattern.
- **Fix:** It skips an escape or a bracket expression like a wildcard. After an expression that contains a class or an escape, it continues behind the pattern's last `]`, and so needs no second parser.
- **Cost:** One more search for each further literal.
- **Tests:** `archives::archives_long_paths_under_patterns_with_an_early_bracket_or_escape`, and against a skipped match `takes_no_member_of_a_bracket_for_a_literal`.
