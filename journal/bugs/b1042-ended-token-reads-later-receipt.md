# B1042: an ended token gets the result of a keyed commit in a later repository

- **Status:** open, without an attempt. The fix of B454 causes it.
- **Finder:** an independent tester (a model).
- **Symptom:** While the name is free, the token of a purged repository gets 200 with the commit and tree oids of a later one for an equal request, and 404 for any other. It must guess the whole request, including its key.
- **Cause:** `find_former_result` searches every earlier owner, whichever repository the token is for.
- **Left to try:** The list of owners could have the token keys of each repository. Its id differs from that key after a rename or an undeletion.
- **Tests:** `tests/known_bugs/run B1042`.
