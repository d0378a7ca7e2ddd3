# B238: two clocks that were ahead dated changes late for 5 s after a restart

- **Finder:** an independent tester (a model).
- **Symptom:** Both clocks of a site were 3 h ahead, and all five nodes were connected. For 5 s after one of the two restarted, it dated ref changes 3 h late, which prolongs their retention.
- **Cause:** The first measurement starts as soon as three nodes are responsive, often the node, its site peer and one other. The two wrong clocks decided that median, and it applied for the whole interval.
- **Fix:** A node also measures when its selection of clocks changes to five. It checks that every 50 ms. Stored dates stay, because nothing identifies a late one.
- **Not chosen:**
  - Measuring after a change to four. Two clocks that are behind could replace a correct median of three, and date a change early.
  - Repeating the measurement until five have answered. Each one discards older times of the peers, which correct a node that is behind.
  - Making requests wait for five clocks. That delays each start while a node is down.
- **Cost:** One pass over the cluster map every 50 ms, not measured, and five clock reads after a change of the selection. No request waits for them.
- **Open, as part of [B204](b204-two-clocks-date-changes-late.md):** The fix shortens the interval but does not remove it. On one machine, a push 0 or 0.15 s after `/readyz` was still late, and none was after 0.3, 0.5 or 1 s.
  While a node reads only three clocks, or four including its own wrong one, two wrong clocks still decide its time. If a responsive node fails to answer, that lasts until the next periodic measurement.
  Script: `tests/known_bugs/known/three_clocks_date_change_late.py`.
- **Test:** `sequences::clocks::restarted_node_dates_a_change_by_five_clocks_once_they_are_responsive` in `refquorum-cluster-simulation`.
