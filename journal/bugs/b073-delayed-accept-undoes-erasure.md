# B73: a delayed Accept stored an erased secret

Found by an independent tester (a model).

- **Symptom.** After a link had stalled during a push, its reset and the erasure, the receiver stored the attached pack.
- **Cause.** Attachments were stored whatever their age, deferred ones too.
- **Fix.** Each message has its sender's erasure count, and an attachment with a lower count than the receiver's is discarded.
- **Cost.** A push that races with an erasure can need a fetch, which is one more round trip. A field in the envelope (protocol 4).
- **Test.** `erasure_races::delayed_accept_does_not_store_an_erased_secret`.
