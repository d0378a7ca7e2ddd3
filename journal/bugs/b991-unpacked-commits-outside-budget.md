# B991: packing lists the unpacked commits outside `memory_budget` (no defect)

- **Finder:** a developer (a model), as the rest of [B195](b195-packing-of-large-commit.md).
- **Behaviour:** `UnpackedCommits` takes about 150 bytes for each commit that no segment has.
- **Why it breaks no promise:** The budget bounds requests. `docs/memory.md` excludes the storage, and `docs/storage.md` states this size. A charge could only delay the packing, while the list grows.
- **Forks:** They run the same walk without a charge. The packing for forks runs once at a time per source, and leaves few commits to list, unless the fork starts from a long side branch.
  Then each of up to 32 concurrent forks of a source lists that branch, and frees the list before its charged copy of the same commits. This was not measured.
  It breaks no promise either: the storage runs that walk, at the size per unpacked commit that `docs/storage.md` states.
