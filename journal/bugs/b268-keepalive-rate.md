# B268: keepalives were below `http.lowSpeedLimit=1`

- **Finder:** an independent tester (a model).
- **Cause:** The limit is a rate, and five bytes in slightly more than 5 s are less than 1 byte/s.
- **Fix:** Pushes, packs and empty gzip blocks share one interval of 2 s.
- **Unchanged:** A slow fetch still starts its response after 5 s, because a later refusal cannot be a 503. A client without gzip still gets one byte in 5 s:
  one in 2 s would not reach the limit either, and would exhaust the bytes earlier.
- **Test:** `smart_http::push::tests::keepalives_satisfy_the_low_speed_limit_of_git`.
- **Wrong guess:** With `http.lowSpeedTime=4`, that test also passed at the old interval, whose rate is at the limit. It uses 2 s. Against a mock with libcurl 7.88.1, a push of 30 s failed at the
  old interval and succeeded at the new one for times of 1, 2, 3, 4 and 10 s.
