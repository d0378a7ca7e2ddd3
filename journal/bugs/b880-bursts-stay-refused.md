# B880: after one refusal, frequent bursts stayed refused

- **Status:** fixed. The fixes of B400 and B490 caused it, so no release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** The far node served bursts of 800 reads, 0.5 s apart. After pauses of 3 s, it refused about two thirds of every later burst, although it was idle in between.
- **Cause:** For 1 s after a refusal, the queue of a `RequestLimit` holds only 64 requests. Each refusal at that short queue renewed the second.
- **Fix:** A request that finds over three quarters of the permits unused ends that state.
- **Cost:** If the queue runs empty during an overload, the next refusal follows a full wait.
- **Tests:** `admission::request_limit::tests::queues_frequent_bursts_again_after_an_overload`.
