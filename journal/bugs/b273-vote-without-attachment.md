# B273: A vote without the attachment counts a damaged duplicate

- **Finder:** the author of the fix of [B250](b250-damaged-duplicates.md). An independent reviewer (a model) found the second trigger, and reproduced it.
- **Symptom:** a push was acknowledged by three replicas, of which one had a copy of its blob with undetected damage. After the loss of the other two disks, no node could read the blob.
- **Cause:** only the attachment tells a replica which objects a small push has brought. An Accept has none if its coordinator completes another one's transaction,
  or if its weight exceeds `MAX_FRAME_WEIGHT`. The replica then fetches only the objects that it lacks.
- **Status:** open. The scrub bounds the time for which damage stays undetected.

| Option | Result |
| --- | --- |
| Replicate the pack of a large transaction like a large pack | Covers only the second trigger. The pack is stored before the weight of the transaction is known. |
| Verify all objects between the old and new values before such a vote | Covers both, but reads the whole history for a new ref. |
| Store the manifest with the vote | Covers both, but changes the protocol and enlarges each vote. |

- **Test:** `tests/known_bugs/run B273`, for the second trigger.
