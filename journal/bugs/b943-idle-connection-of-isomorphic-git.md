# B943: a slow isomorphic-git push with a `single_connection` token gets 504

- **Status:** breaks no promise. The push of such a token gets 504 on any connection but that of its advertisement.
- **Finder:** a model.
- **Symptom:** With isomorphic-git 1.47.2 on Node.js 20.20.2, a push whose `onPrePush` waited for 7 s got 504 and had no effect. Without the wait it succeeded.
- **Cause:** The default agent of Node.js closes a connection that is idle for 5 s, even if the header `Keep-Alive` allows more. The node cannot tell the push on the next connection from a resent one.
- **Remedy:** With `new http.Agent({keepAlive: true, timeout: 60000})`, the same push succeeded. Another token needs no such agent.
- **Test:** `single_connection::executes_one_push_per_advertisement_of_the_same_token_and_connection` checks the 504.
