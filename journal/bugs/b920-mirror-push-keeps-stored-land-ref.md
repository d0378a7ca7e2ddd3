# B920: `git push --mirror` keeps a stored ref under `refs/land/`

- **Status:** open. The fix of B414 causes it. Nothing was built.
- **Finder:** an independent tester (a model).
- **Symptom:** The push exits with 0 and does not delete that ref, so a later erasure keeps a secret that it reaches. Such a ref exists only after a push that Git reported as "stored, not landed", an import, or a write through the API.
- **Cause:** The push advertisement hides the name, as `receive.hideRefs` does in Git, so the client sends no command.
- **Why the advertisement cannot decide:** It precedes the push options, so an admin token's mirror push and its landing with `-o method` get the same one. With the name, the landing prints "Everything up-to-date" without having landed (B414), which is the worse answer.
- **Left to try:** Advertising the ref under a second name whose deletion is rejected would make the mirror push fail. That name must conflict with no ref.
- **Tests:** `tests/known_bugs/run B920`.
