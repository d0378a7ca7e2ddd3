# B215: a starting node rejected valid tokens by its own clock

- **Finder:** an independent tester (a model).
- **Symptom:** A restarted node whose clock was two hours ahead answered a valid token with 401, for as long as it was cut off.
- **Cause:** Before its first measurement, a node has only its own clock.
- **Fix:** Until then, it refuses a token that seems expired with 503, and names the expiry in the message.
- **Left:** A clock that is behind still accepts an expired token until it hears two peers ([B229](b229-clock-without-majority.md)). Refusing all tokens would stop the status and the recovery, which must work without a majority.
- **Cost:** A token that has really expired also gets 503 from such a node.
- **Test:** `token_validity::rejects_no_token_as_expired_before_the_first_measurement`.
