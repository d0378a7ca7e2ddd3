# B1280: a duplicate got the oid of another header while its repository had no majority

- **Finder:** an independent tester (a model).
- **Symptom:** A commit with both keys succeeded, and the next repository of its name executed an equal one with a new header. While three replicas of the first repository were down, the duplicate of the first request got 200 with the second oid, and kept it after their return.
- **Cause:** After a refusal, a commit is answered from the local receipt of its field. That also happened if the refusal came from the search of the earlier owners.
- **Fix:** A receipt with another header counts only after that search has found nothing. Otherwise the answer is 504.
- **Cost:** One more search for a refused request whose field has the receipt of another header.
- **Test:** `former_owners::duplicate_gets_no_result_of_another_header_while_its_repository_has_no_majority`.
