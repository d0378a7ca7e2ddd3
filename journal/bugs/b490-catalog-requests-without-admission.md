# B490: retrying clients ended all creations of repositories

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** With 12,000 retrying clients and five nodes on one core, creations fell from hundreds a second to none. Every request timed out, and none was refused.
- **Cause:** Nothing limited the catalog requests in progress, so each waited behind all others until its client or its update had timed out.
- **Fix:** `RequestLimit` admits 64 requests, plus as many as have succeeded in about the last 500 ms. That bounds their latency wherever the bottleneck is, and never refuses a few slow requests.
  The excess waits for up to 5 s, and during a lasting overload it is refused at once. The permit precedes the barrier for the token. Listings have their own limit.
  A fork or purge releases its permit after that barrier, and any request after 10 s, so that long requests cannot block the others.
- **Cost:** A burst that needs over 5 s is partly refused. The script, with a debug build on a loaded machine, completed 375 creations a second with 12,000 clients and 453 with 50.
  It failed four times at load averages above 140 on 32 cores, where its own client appeared starved.
- **Tests:** `overload::refuses_the_excess_of_many_creations_that_wait_for_peers`, and `admission::request_limit` in virtual time.
