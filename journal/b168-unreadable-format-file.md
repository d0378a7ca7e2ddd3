# B168: an unreadable `FORMAT` file fails every start (open)

- **Finder:** a model, by reading the fix of B100, and later with a script.
- **Symptom:** The node exits with "Input/output error" at each start, although the rest of its disk works. The other replicas serve.
- **Cause:** A readable `FORMAT` is the evidence that tells a bad sector from an outage of the disk, and it names the disk format.
- **Not tried:** A rebuild without that file could discard an intact node in an outage (B18), or a directory of a later format (B24). It needs other evidence for both.
- **Test:** `tests/known_bugs/run B168`.
