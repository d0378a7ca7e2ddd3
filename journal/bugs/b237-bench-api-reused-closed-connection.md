# B237: every whole push of `bench api` failed

- **Finder:** an independent tester (a model).
- **Symptom:** on a healthy cluster, the part `ref-counts` reported each push as a miss, with `connection closed by the server`.
- **Cause:** since 0.3.0, a node closes the connection after a push advertisement, and this scenario sent its POST on that connection. Its test counted failed requests too.
- **Fix:** the scenario connects again, as the main job does.
- **Cost:** none.
- **Test:** `bench::api_routes_answer_correctly_and_every_waiter_is_notified`.
