# B820: a node deleted a restored image with the only intact copy of an object

- **Status:** fixed, by undoing a fix of [B243](b243-restored-image-lists-purged-history.md). No release had it.
- **Finder:** an independent tester (a model).
- **Symptom:** A cluster of 0.2.0 was upgraded, and one node got an image. A blob was then damaged on all five nodes, and the image was restored. The node deleted its data, and no node could serve a clone. Without that fix, all five repaired the blob from the image.
- **Cause:** The node removed each rolled-back group that a release before 0.3.0 had last copied, without a check that its sources can read the objects. That included images from after the upgrade, which cannot cause B243.
- **Fix:** The node merges the image, like any other.
- **Cost:** B243 stays open. A fix must discard the registers, votes and history of the image, and keep its objects.
- **Tests:** None in Rust, because the code is removed.
