# B537: a restarted node forgot the clones of a write scope

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** A push through it with a new token of the same scope uploaded the whole tree.
- **Cause:** It copied only the records of the token from its peers, and not those of the scope.
- **Fix:** It asks for both at once.
- **Cost:** A second request per peer, in the same round trip, for the advertisement of a token that has neither a writable ref nor a known clone.
- **Test:** `push::restarted_node_advertises_the_clone_of_another_token_with_the_same_scope`.
