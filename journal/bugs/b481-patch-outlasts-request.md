# B481: abandoned patches kept running, and blocked clones

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** Three patches of a repetitive file of 1 MiB kept three cores and 573 MiB for 30 s after their clients had closed.
- **Cause:** The diff has no bound and cannot be interrupted. A wait for memory ignored cancellation too, and fetches had no cancellation guard.
- **Fix:** A patch whose search spans over 131,072 lines is `too_large` unless it has [few edits](b832-few-edits-lose-patch.md), and each search counts toward its page. `admit_read` returns a guard with every reservation, a wait for memory ends with it, and a query fails after 120 s.
- **Rejected options:** Not built: a limit on all lines of a file, as in a merge, would omit the patch of one changed line in a long file.
- **Cost:** Such a file has no patch. A query that takes over 120 s gets 422, also on an overloaded node. The reservations of writes and of replication still have no guard.
- **Tests:** `refquorum-git`, `patches::omits_a_patch_only_if_it_must_search_many_lines`, `charges_the_search_of_a_patch_to_its_page` and `memory::tests::ends_the_wait_of_a_cancelled_task`; `blocking::tests::fails_a_query_after_its_timeout`.
