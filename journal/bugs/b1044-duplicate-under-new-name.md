# B1044: a duplicate with the key field had different outcomes after a rename

- **Status:** the 404 is fixed from cluster version 8 on. The execution in a later repository cannot be.
- **Finder:** an independent tester (a model).
- **Symptom:** A commit was repeated under the repository's new name, and got 200. After the deletion it got 404, and a later repository of that name executes it.
- **Cause:** `search_owners` discarded a receipt with the hash of another name, although the repository itself had answered with it.
- **Fix:** A receipt has the number of its repository's renames and undeletions in place of that hash, and the list of owners has the number at which the repository has last recorded itself. A receipt counts unless its number is higher.
- **Why a later repository executes it:** A delayed duplicate has the same bytes and token as the first request of a program that has created its repository again, and the manual of 0.7.0 promises the execution of that one. [The other answer was tried](b1040-key-field-binds-later-repository.md), and lost such commits without any fault. The header covers a later repository.
- **Cost:** One more catalog write at the first keyed write after an undeletion or a rename back.
- **Tests:** `former_owners::key_field_keeps_its_result_under_a_new_name_after_the_deletion`.
