# B990: a collection with a retention above 0 keeps the names of the purged refs (no defect)

- **Finder:** a developer (a model), by reading the code.
- **Behaviour:** The register `refs/.version-horizon` and its archive keep the name and a version of each ref whose history such a collection has purged, until the repository's purge.
- **Why it breaks no promise:** An erasure covers objects, and a collection covers the entries of the history. A horizon has neither an oid nor an entry. `docs/deletion.md` lists it among the places where a name stays.
- **Why it stays:** The horizon keeps a restored disk of any age from listing the purged entries again ([B442](b442-purged-history-returns.md)), so it cannot expire. A hash of the name would need a new format of the
  register, which release 0.7.0 reads, and would hide no name that can be guessed.
