# B482: the attributes of an archive had no true cost

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** One path took minutes and 2 GiB, and could not be cancelled. The names in one directory slowed down all later paths.
- **Cause:** The search of `gix-attributes` is one call per path, resets a slot per name that it has ever seen, and was charged by the size of the files.
- **Fix:** The archive evaluates the rules itself. It keeps only the six attributes that it uses and the macros, charges the worst case of each pattern before the match, and checks for cancellation per pattern. The rules above a path may take 32 MiB.
- **Cost:** A `.gitattributes` file between 16 and 100 MiB, or about 200,000 effective lines, get 422. A product of up to 4,096 bytes of pattern and path is charged a sixteenth, so that ordinary patterns fit; only the timeout of 120 s bounds its worst case in time.
- **Tests:** `refquorum-git`, `archives::charges_wildcard_patterns_before_their_match`, `keeps_no_attribute_that_cannot_affect_an_archive` and `agrees_with_git_on_random_attributes_and_contents`.
