# B4: nginx sent a DELETE again

- **Finder:** an independent tester (a model).
- **Symptom:** a reused upstream connection broke after the node had deleted a repository. The client got 404, or the second attempt deleted a repository that had been created meanwhile.
- **Cause:** nginx regards PUT and DELETE as idempotent, and `deploy/nginx.conf` kept the default of `proxy_next_upstream`.
- **Fix:** `proxy_next_upstream off` for client requests. The check subrequest still tries the next node. HAProxy's file already repeated only GET.
- **Cost:** a GET whose connection breaks gets 502 too. The directive cannot depend on the method without a second copy of the location.
- **Test:** `load_balancing::nginx_does_not_resend_a_deletion_whose_response_is_lost`. Without the fix it gets 404.
