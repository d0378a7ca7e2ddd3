# B606: with `single_connection`, JGit could not push after 5 s of preparation

- **Finder:** an independent tester (a model).
- **Symptom:** A push with a slow `pre-push` hook got 504 in every repetition.
- **Cause:** The JDK discards an idle connection after 5 s unless the response announces a timeout. The push then arrived on a connection without the permission.
- **Fix:** The advertisement has `Connection: keep-alive`, and `Keep-Alive` with `slow_client_timeout`.
- **Limit:** Node.js lets that header only shorten the timeout of its agent, so isomorphic-git with the default agent still has 5 s. The server cannot tell its push from a resent one.
- **Cost:** Two headers.
- **Tests:** `single_connection::advertisement_announces_the_idle_timeout_of_its_connection`.
