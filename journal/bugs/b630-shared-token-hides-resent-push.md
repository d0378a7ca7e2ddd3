# B630 (open): an advertisement to the same token hides a resent push

- **Finder:** an independent tester (a model).
- **Symptom:** Behind a keep-alive proxy, the response to a push is lost, and another client resets the branch. A second Git process with the same token gets an advertisement. libcurl then resends the push, which undoes the reset.
- **Cause:** The fix of B456 takes a push for a new one if its token has got an advertisement since the reset. The push does not name its advertisement.
- **Options, none tried:** To refuse every repetition of a change by one token would keep its client from pushing a commit again after a reset. A nonce in a redirect identifies the advertisement, but costs every push a round trip.
- **Workaround:** Give each client its own token, or let the proxy close its connections as the node does.
