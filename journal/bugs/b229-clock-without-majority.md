# B229: a wrong clock that no majority contradicts dates tokens

- **Finder:** an independent tester (a model). A model reproduced it.
- **Symptoms:**
  1. A node whose clock is behind accepts expired tokens after a start or a suspension, until it hears two peers. It answers `GET /cluster`, and a push whose commands arrive by then commits once the node is connected.
  2. With one node down, two nodes whose clocks are 3 h ahead issue tokens that last 3 h too long. If they reach only one other node, they also reject valid tokens.
     Two of four that are behind accept expired tokens.
- **Cause:** the node cannot tell these states from ones in which its clock is correct.
- **Attempt:** [B227](b227-expired-token-before-next-measurement.md) and [B228](b228-two-of-four-clocks-expire-tokens.md) refuse a token that has expired only by the local clock or by the times of two peers. Both scripts still fail with them.
- **Not built in version 6:**
  - Refusing all tokens without a measurement would stop the status and the recovery, which must work without a majority.
  - Checking a push again after its barrier would reject an upload that began in time. Subtracting the duration of the upload fails if a suspension interrupts it.
  - With two clocks against two, the nodes cannot tell which pair is correct. Refusing whatever depends on that would make one wrong time server and one stopped node an outage of the correct nodes too.
- **Fix:** from cluster version 7 on, [three fresh clocks](../fresh-clocks.md) decide.
- **Tests:** `tests/integration/token_clocks.rs`.
