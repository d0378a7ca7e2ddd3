# B454: a keyed duplicate got 404 after a rename, and committed again in a later repository

- **Status:** fixed from cluster version 8 on.
- **Finder:** an independent tester (a model).
- **Symptom:** After a rename or a deletion, the duplicate of a committed ref write got 404. With an admin token, a later repository of the name executed it.
- **Cause:** The receipt belongs to the repository, and nothing led from a name to the repositories that had had it.
- **Fix:** Before its first keyed ref write under a name, a repository records itself in a register beside the catalog entry. Such a request searches the receipts of the other listed repositories before it takes effect or gets 404. No catalog operation changes.
- **Second fix:** A purge or an expiry deleted the receipts. A replica now archives each removed register in one row without its ref name, and the archive of a purged repository expires like any other. A voter of the purge has the register or the row, so the search reads both. The digest of the field `idempotency_key` has no path, so a receipt [counts the renames before it](b1044-duplicate-under-new-name.md): an equal request that was sent to the renamed repository is no duplicate.
- **Rejected options:** A row per request in the name's group covers a purge, but adds a barrier and a durable round trip to every keyed write, and no collection visits a catalog entry. A list in the entry itself needs every rename to keep its old entry.
- **Cost:** One catalog write per repository and name, whose register stays, so a listing reads that name. A barrier and a catalog read for the first such request on each node. For 25 hours after the first one in a later repository, two more round trips per request, which then needs the majority of the earlier repository too. A client that recreates a repository and repeats its requests needs new keys in the header. [The field belongs to one repository](b1040-key-field-binds-later-repository.md). A purged repository keeps the oids of its receipts for about 25 hours, and is collected hourly meanwhile. Its purge logs a record of about the size of its registers of receipts.
- **Limit:** The list has 16 repositories. [B900](b900-owners-expire-by-time-of-day.md) describes their expiry. It lacks a repository whose keyed writes all preceded cluster version 8.
- **Found meanwhile, from the code:** A stalled attempt could record its deleted repository after the next owner, which thereby got an end time and left the list 25 hours later. The root is now read again after a list that is not empty.
- **Simulation:** `sequences::name_duplicates` fails without the receipts of the earlier owners, without their marks, and without the archive of a purge.
- **Tests:** `former_owners::*`.
