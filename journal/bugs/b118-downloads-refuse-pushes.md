# B118: Slow downloads caused refused pushes

- **Finder:** an independent tester (a model).
- **Symptom:** With 220 slow downloads in a budget of 512 MiB, a push of 3 MiB was refused after 30 s.
- **Cause:** A push waited until large tasks used at most 3/8 of the budget, whereas streams could grow to 3/4 without waiting.
- **Fix:** Large reads stop growing once the others use half of the budget. They wait in their own queue, and other tasks wait only until their own size fits beside them.
- **Rejected attempts:** At first the advertisement of a push counted as a read, and was refused above 1 MiB. An independent reviewer (a model)
  found that (`request_resources::advertises_many_refs_for_a_push_beside_as_many_downloads_as_fit`).
- **Second fix:** Responses below 1 MiB counted as small tasks, so 544 slow readers of listings took the whole budget. Small reads now have an eighth of
  the budget, and beyond that count as large reads. Counting all of them as large would refuse small fetches beside downloads.
- **Cost:** Concurrent large reads get about half of the budget instead of 3/4, and all reads together 5/8.
- **Tests:** `memory::tests::admits_a_write_beside_as_many_responses_as_fit` and `admits_writes_beside_as_many_small_responses_as_fit` in `refquorum-git`.
