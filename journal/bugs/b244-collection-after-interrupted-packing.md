# B244: objects of an interrupted packing count twice after a collection (open)

- **Finder:** a developer (a model), as the limit of B203.
- **Symptom:** a packing of 16 blobs is interrupted after its manifest, and a collection then removes 8 other blobs. `stored_bytes` counts 24 blobs until the next packing.
  The excess is at most the size of the removed garbage, and those duplicates are on the disk.
- **Cause:** `packed_young_bytes` is a sum without oids. The index reduces it at every deletion of a young entry, also of one that no pack has.
- **Attempt:** a collection first packed the young tier if `packed_young_bytes` was above 0. The count was then correct and the other storage tests passed, but it was not kept:
  a collection must work on a full disk, and that packing needs space for all young objects, including the garbage. It also copies an object that is about to be erased.
- **Not chosen:** an exact count needs the packed bytes of each deletion in its log record.
- **Test:** `sync_failures::counts_each_object_once_if_a_collection_follows_its_interrupted_packing`, which is expected to panic. It interrupts the packing at each sync of the log.
  Its control is `counts_each_object_once_if_a_collection_without_garbage_follows_its_interrupted_packing`.
