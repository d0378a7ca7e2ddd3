# B82: Push reports and uncached listings were outside the memory budget

- **Finder:** an independent tester (a model).
- **Symptom:** 12 rejected pushes with slow readers held 1.26 GB under a budget of 256 MiB.
- **Cause:** A report repeated a long reason for each of 100,000 commands, and neither reports nor uncached listings were charged.
- **Fix:** Only the first line has more than 128 bytes of a shared reason. Reports above 4 KiB and listings above 16 KiB are charged until they are sent.
- **Cost:** A report may exceed the budget, because its push has ended. Further large requests are then refused.
- **Tests:** `request_resources::charges_an_unread_report_and_does_not_repeat_a_long_reason`. The charge of listings has no test of its own.
