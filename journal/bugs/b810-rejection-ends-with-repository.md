# B810: a rejected keyed ref write takes effect in a later repository of the name

- **Status:** open. It is a remainder of [B452](b452-rejected-keyed-deletion.md) and [B454](b454-keyed-duplicate-in-later-repository.md).
- **Finder:** an independent tester (a model).
- **Symptom:** The first attempt of a keyed commit with an admin token waits in a paused node, and its repetition gets 409. After a deletion and a new creation of the repository, the first attempt commits there.
- **Cause:** The mark of a rejection is in the archive of its repository, and `find_former_receipt` searches the earlier owners of the name only for receipts.
- **Option, not built:** To search them for marks too. An attempt on a node with an outdated name can store its mark after another attempt has searched for it, so a mark that is found must first be made final in the present repository.
- **Tests:** The expected failure of this id in `tests/known_bugs/bugs.toml`.
