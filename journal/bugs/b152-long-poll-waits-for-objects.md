# B152: A long poll waited for the objects of a push

- **Finder:** an independent tester (a model).
- **Symptom:** On a replica behind a link of 2 MB/s, a poll ended 10 s after a push of 24 MB was acknowledged.
- **Cause:** Only a change of the local register woke a poll, and a replica applies a commit only once it has the objects.
- **Fix:** A commit that lacks objects, and a newer register in a barrier reply, wake the polls of their names too. The poll's next read is then proxied like any other.
- **Cost:** None measured.
- **Test:** `repository::reads::tests::proxies_a_long_poll_while_the_objects_of_the_change_are_missing` in `refquorum-cluster`.
