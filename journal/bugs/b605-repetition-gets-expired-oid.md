# B605: a repetition got the oid of an expired execution

- **Finder:** an independent tester (a model).
- **Symptom:** A request committed again after its receipt had expired. Its repetition seconds later got the oid of the first execution, which the branch did not reach.
- **Cause:** One replica had not collected the expired receipt. Each replica returned its receipt with the lowest version, and the search ended at the first response that had one.
- **Fix:** Each replica returns the receipt with the highest version, and the search takes the highest of a majority. Until cluster version 8, responses have no version, and the latest time counts.
- **Rejected option:** The times alone give the wrong order after the clocks were set back.
- **Cost:** A repetition whose receipt is archived waits for three replicas instead of one.
- **Tests:** `receipt_search::tests::finds_the_receipt_of_the_latest_execution`.
