# B941: a fetch that is refused after 5 s gets HTTP 200 and an error packet

- **Status:** given up.
- **Finder:** a model.
- **Symptom:** A depth-1 clone that waits in the queue, or for memory, and is then refused gets no 503, so a load balancer does not retry it. Git fails with `overloaded`, and no answer is wrong.
- **Cause:** The response starts after 5 s, because its keepalives must follow the status line.
- **Why it stays:** At that time the node does not know whether the wait will succeed. A later status leaves the connection silent, which `http.lowSpeedLimit` and the idle timeout of a proxy end. A refusal after 5 s fails the clones that the queue serves today.
- **Tests:** The expected failure `reports_a_late_refusal_with_its_status` in `refquorum-server`. `sends_a_byte_in_each_interval_of_a_slow_response` checks the error packet.
