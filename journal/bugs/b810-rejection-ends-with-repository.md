# B810: a rejected keyed ref write takes effect in a later repository of the name

- **Status:** fixed from cluster version 8 on. It was a remainder of [B452](b452-rejected-keyed-deletion.md) and [B454](b454-keyed-duplicate-in-later-repository.md).
- **Finder:** an independent tester (a model).
- **Symptom:** The first attempt of a keyed commit with an admin token waits in a paused node, and its repetition gets 409. After a deletion and a new creation of the repository, the first attempt commits there.
- **Cause:** The mark of a rejection is in the archive of its repository, and the earlier owners of the name were searched only for receipts.
- **Fix:** The search also returns marks. A rejected attempt confirms the name after its mark, so a later owner finds that. A mark may also be of an attempt that has not finished, so whoever finds one makes the rejection final in the present repository, and then looks for a receipt.
- **Cost:** The search of an earlier owner always takes two round trips. [The field `idempotency_key` is exempt](b1040-key-field-binds-later-repository.md).
- **Tests:** `rejected_keys::rejected_request_has_no_effect_in_a_later_repository_of_the_name`, and the simulation `sequences::name_duplicates`.
