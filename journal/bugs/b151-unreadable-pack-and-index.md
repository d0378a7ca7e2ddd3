# B151: bad sectors in a pack and in its index were never repaired

- **Finder:** an independent tester (a model).
- **Symptom:** every clone through the node got 503 without end, and a purge got 504.
- **Cause:** the scan that rebuilds the index took EIO of the pack as inconclusive, and nothing ever concluded.
- **Fix:** it applies the test for a bad sector of the index to the pack. The node is then rebuilt, as for a pack with wrong bytes.
- **Cost:** none. Requests that need the pack are still refused during the 8 s of that test.
- **Test:** `io_errors::takes_an_unreadable_pack_and_index_for_damage_unless_the_disk_has_an_outage`.
