# B244: objects of an interrupted packing counted twice after a collection

- **Status:** fixed.
- **Finder:** a developer (a model), as the limit of B203.
- **Symptom:** A packing of 16 blobs was interrupted after its manifest, and a collection then removed 8 other blobs. `stored_bytes` counted 24 blobs until the next packing.
- **Cause:** `packed_young_bytes` is a sum without oids. The index reduces it at every deletion of a young entry, also of one that no pack has.
- **Failed attempt:** A collection first packed the young tier. That needs space for the garbage, and a collection must work on a full disk.
- **Fix:** A collection of a packed repository ends with a count of the young entries that a pack has too, and its last log record sets the sum. That also corrects a sum that an earlier release has stored.
- **Cost:** One paced scan of the young tier per collection, with a lookup in the packs for each entry. The sum can be too low during the collection.
- **Tests:** `sync_failures::counts_each_object_once_if_a_collection_follows_its_interrupted_packing`.
