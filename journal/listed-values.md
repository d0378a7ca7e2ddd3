# A fetch gets the values of its listing

**Conclusion.** `ref-in-want` is gone. A node that lacks a wanted object asks its peers which of them has it, and copies it.
The rejection of this option in `promise-check.md` was wrong.

With `ref-in-want`, Git takes the names and some values from the listing, and other values from the pack response. A depth-1
clone of a branch that advanced in between failed with "nonexistent object", and a clone could show half of an atomic push.
`tests/integration/moving_refs.rs` reproduces both at the first attempt: a proxy pushes between the two requests.

| Option for a listed value that the second node has missed | Verdict |
| --- | --- |
| Proxy the fetch to a holder | Not built. With many refs, no single replica need have all listed values. |
| Try three peers in turn, for at most 256 oids (0.1.0, for ref updates) | A failed transfer looked like an unknown object, and each peer without the object cost two round trips. |
| Ask all peers at once which oids they have, fetch from the first, and repeat | Chosen. Three denials prove that no retained value reaches the object. Anything else is a refusal. |

The first attempt of a fetch is unchanged, so only a request for an absent object pays. An unknown oid now also costs the
JSON routes a round trip to the farthest peer, at most 100 ms per peer beyond the majority.
