# B469: a comparison used another merge base than Git

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** After a criss-cross merge of two commits of equal time, `from_merge_base=true` listed other files than `git diff BASE...HEAD`.
- **Cause:** Git orders equal times by discovery. The search has three queues, and drops the entry of a commit that gains a mark, so it discovers in another order.
- **Fix:** If two bases have equal times, a second walk with one queue orders them. Git with a commit-graph file walks by generation, and can differ from itself.
- **Cost:** The second walk, which with wrong commit times can read as much as Git does. A landing merges its bases in the new order too.
- **Tests:** `refquorum-git`, `commit_graph::orders_merge_bases_of_equal_time_like_git`.
