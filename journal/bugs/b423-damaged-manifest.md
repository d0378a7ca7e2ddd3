# B423: a flipped bit in a manifest went unnoticed

- **Finder:** an independent tester (a model).
- **Symptom:** With `"parent":2` in generation 4, exports reported `unchanged`, and a pruning destroyed the chain. A damaged setting was restored.
- **Cause:** The manifest had no checksum, and any lower parent was accepted.
- **Fix:** Manifests and `@revocations.json` end with their checksum, and a manifest has its parent's. The parent must be the previous number. A file without a checksum must have exactly the known fields. All three commands read chains through `read_chain`.
- **Rejected options, none measured:** A separate checksum file could be lost, and could not be replaced atomically with the revocations. A new `format_version` would stop the restores of 0.7.0.
- **Cost:** A damaged setting or date in a manifest of 0.7.0 stays undetectable, although the next export records the correct settings.
- **Tests:** `export_generations::flipped_bit_in_a_manifest_fails_its_restore_and_starts_a_new_chain`, `export_detects_a_parent_from_another_export_directory`, `released_exports`, `checked_json::tests`.
