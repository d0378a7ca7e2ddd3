# B930: idle receipts stay, and no limit counts the marks of rejected keys

- **Status:** not changed. It costs space, and breaks no promise.
- **Finder:** a model, from the code of [B452](b452-rejected-keyed-deletion.md) and [B454](b454-keyed-duplicate-in-later-repository.md).
- **Symptom:** A name keeps its last receipts and rejections until its next keyed request, and its list of owners for ever. A mark stays until the first collection of its repository after 24 hours. Nothing deletes the receipts of signed requests.
- **No wrong answer:** A key is promised for at least 24 hours, so a receipt or rejection that stays longer is correct. [B900](b900-owners-expire-by-time-of-day.md) says when the search of a name ignores an owner or a receipt.
- **Bounds:** An eighth of `max_refs_size` bounds the receipts of a name for service tokens, and a token for one repository stores none. The list has at most 17 entries. A signed request needs a token key. A mark is only on disk, has half the size of the archived receipt that the same token can store with a successful request, and is not stored within the disk reserve.
- **Option, not built:** A scheduled collection of each such catalog entry. It would leave tombstones, so a listing would still read the name.
