# B454: a keyed duplicate gets 404 after a rename, and commits again in a later repository

- **Status:** open. Two designs were examined, and neither was built.
- **Finder:** an independent tester (a model).
- **Symptom:** After a rename or a deletion, the duplicate of a committed ref write gets 404. With an admin token, a later repository of the name executes it.
- **Cause:** The receipt belongs to the repository, and nothing leads from a name to the repositories that have had it.
- **First option:** Every keyed ref write first stores its digest and repository on a majority of the name's group. That is complete, but adds a barrier and a durable round trip to each, makes it depend on a second group, and needs rows that expire under a catalog entry, which no collection visits.
- **Second option:** An entry lists the repositories that have had its name within 24 hours, and a keyed write searches their receipts. It costs other names nothing. But a first rename must then keep its old entry, every later listing reads that entry, the list needs a bound, and a purge still deletes the receipts.
- **Tests:** The expected failure of this id in `tests/known_bugs/bugs.toml`.
