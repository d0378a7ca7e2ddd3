# B1187: a collection during a version 0 shallow fetch refuses its repetitions

- **Status:** open. Version 2 is not affected.
- **Finder:** a developer (a model), as the cost of [B148](b148-deepen-refused-after-collection.md).
- **Symptom:** A listed shallow commit is collected between the two requests of a fetch. That fetch rightly gets 503, but so does each repetition for 10 minutes.
- **Cause:** A majority keeps the first list, and nothing tells the pack request of the repetition from a delayed one of the first fetch, whose clone it would corrupt.
- **Test:** The expected failure is `unshallowed_commits::tests::passes_the_repetition_of_a_fetch_that_a_collection_has_interrupted`, which tests the records without Git.
