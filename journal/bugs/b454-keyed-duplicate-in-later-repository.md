# B454: a keyed duplicate got 404 after a rename, and committed again in a later repository

- **Status:** fixed from cluster version 8 on, except for the limit below.
- **Finder:** an independent tester (a model).
- **Symptom:** After a rename or a deletion, the duplicate of a committed ref write got 404. With an admin token, a later repository of the name executed it.
- **Cause:** The receipt belongs to the repository, and nothing led from a name to the repositories that had had it.
- **Fix:** Before its first ref write with `Idempotency-Key` under a name, a repository records itself in a register beside the catalog entry. Such a request searches the receipts of the other listed repositories before it takes effect or gets 404. No catalog operation changes.
- **Rejected options:** A row per request in the name's group covers a purge, but adds a barrier and a durable round trip to every keyed write, and no collection visits a catalog entry. A list in the entry itself needs every rename to keep its old entry.
- **Cost:** One catalog write per repository and name, whose register stays, so a listing reads that name. A barrier and a catalog read for the first such request on each node. For 25 hours after the first one in a later repository, one or two more round trips per request, which then needs the majority of the earlier repository too. A client that recreates a repository and repeats its requests needs new keys.
- **Limit:** A purge or an expiry deletes the receipts. The field `idempotency_key` identifies a request without its path, so its receipt stays with its repository. The list has 16 repositories, and ends by the cluster time.
- **Tests:** `former_owners::*`. The purge has an expected failure.
