# B98: a collection used space on a full disk

- **Finder:** an independent tester (a model).
- **Symptom:** `gc` copied a part of a large file, stopped for lack of space, and kept both.
- **Cause:** compaction deletes a file only after its last live entry has moved.
- **Fix:** if the live entries do not fit, the dead blocks of the file are deallocated first. The copy starts only if they fit then.
- **Failed attempt:** at first the deallocation ignored readers, so a slow clone got zeros for an object that packing had moved. It now waits while readers retain the file, and any other
  reader of a dead entry follows the move, as after a deletion of the file (`full_disks::deallocation_gives_no_zeros_to_the_reader_of_a_packed_object`).
- **Cost:** on a full disk, a slow reader delays the freeing of its file.
- **Test:** `full_disks::collection_frees_a_file_whose_live_entries_do_not_fit_beside_it`.
