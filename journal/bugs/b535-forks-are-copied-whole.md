# B535: a replica stores a whole copy per fork

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model).
- **Symptom:** That follows a pause of 1.5 s, a forced update of the source, or a rebuild with amended forks.
- **Cause:** Only a merge shares segments, nothing is packed for sharing while the default branch does not reach the last segment, and a demoted pack is not recognized as shared.
- **Options, none built:** One function for every copy of a fork, which links first and identifies a pack by its trailer.
- **Tests:** `tests/known_bugs/run B535`.
