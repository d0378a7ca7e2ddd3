# Ten contradictions between the documents

- **Finder:** an independent reader (a model), in the documents of 0.2.0.

| | Contradiction | Resolution |
| --- | --- | --- |
| C1 | A node with fewer than three reachable nodes answers nothing, or proxies. | Both hold: `Refusal` is checked on a minority side, and a node with a peer in the majority proxies. |
| C2 | Any clock drift is allowed, or revocation needs rates within 25%. | Since B66 only a write that arrived before the revocation depends on the rate. Both pages say so. |
| C3 | Which routes need no majority. | `api.md` lists them once, under Tokens. |
| C4 | A push always has status 200, or also 4xx and 503. | Only a refusal with `ng` has 200. |
| C5 | Push options are ignored, yet `-o import` is not. | The exception is named in both places. |
| C6 | A returning `dead` node stays dead, or becomes active. | Only a declared one becomes active. |
| C7 | One failed replica has no effect, yet it delays revocations and fails erasures. | The promise is about pushes and reads. An erasure that succeeded without a node would be a wrong answer, and a revocation must outwait that node's waiting writes. |
| C8 | A hot repository's delays do not reach others, or do. | Its queue and refusals do not. The cores and the disk are shared, which the README lists as a limit. The stronger statement is not met: see the figures under [Isolation](../performance-of-earlier-versions.md#isolation). |
| C9 | `peers` stays the same, or gets a later member. | The advice to add one went with the fix of B31. |
| C10 | A truncated upgrade step. | Completed. |
