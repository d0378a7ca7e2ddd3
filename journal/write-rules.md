# Write rules are settings in the root, and a transaction carries its token

## Problem

A token that could update `main` could replace it with an empty commit. The service that issues agents' tokens needed the admin token, and the history did not say who had made a change.

## Rules

`protected_refs` and `read_only` are in the root, which guards every transaction. A transaction therefore commits only under the rules against which it was checked, and the protocol is unchanged.

| question | choice | rejected |
| --- | --- | --- |
| Form of the patterns | One string. | A vector: every read decodes the root, so 64 patterns would add 64 allocations to each decoding. |
| A fast-forward without a barrier | Up to 16 commits are read from the unstored pack. Anything else takes the barrier and an exact walk. | A barrier for each protected ref: one more round trip for every push to `main`. |
| A bound on the walk | None but the memory budget. It releases the ref's turn after 50 ms. | Stopping at commits that are dated before the old value: it rejects some true fast-forwards with wrong dates. |

Whole ref transactions on a linear history of a million commits, three runs each, with the development profile and five nodes on a 32-core machine at a load of 25 to 37:

| distance | fast-forward, ms | rejected reset, ms |
| --- | --- | --- |
| 1 | 8, 11, 13 | 13, 8, 7 |
| 100 | 13, 10, 10 | 8, 6, 6 |
| 10,000 | 22, 20, 23 | 144, 17, 16 |
| 500,000 | 4,544, 4,384, 4,418 | 8,386, 5,297, 4,368 |
| 999,999, the root commit | 9,344, 10,194, 10,163 | 7, 5, 5 |
| an unrelated commit | | 6, 7, 6 |

`git merge-base --is-ancestor` of Git 2.47 took 2.6 s for the reset by 500,000, and 3 ms with its commit graph. Stored generation numbers would close that gap.

## The token of a change

| option | result |
| --- | --- |
| In the register | Every replica would have it, also after a merge. But a subject adds up to 150 bytes per ref to every snapshot, which `max_refs_size` does not count. |
| In the transaction, chosen | It is sent once for any number of refs. The three holders of each replaced value have voted for the transaction, so every majority has it. |

The entry of a vote may belong to a failed transaction. A listing shows its token only if the vote has the listed new value. If two tokens propose the same value for one version, and none of the three answering replicas has applied the winner, the listing can name the loser.

## Service tokens

| question | choice | rejected |
| --- | --- | --- |
| Where the rights are | In the token, so a check needs no read. | Stored roles: every node would need a current copy. |
| A longer `ttl_seconds` than the issuer has left | Shortened. | An error would stop all issuance an hour before the service token expires. |
| Revocation of the issuer | Its id is in the `Credential`, and `has_revocation` checks both. | Revoking the issued tokens one by one: nobody can list them. |
| Revocation by a service token | Only of a repository's token, by value. | By id, which could be the admin token's. |
| A new administrative route | Needs an admin token until it is listed. | |

Two things assumed an admin token. The cursor of `renamed=true` could contain the name of another owner's repository, and the commands read `GET /cluster` before each write.

## Review

Five clients force-pushed through five nodes, 1,021 times with success, while a rule was set and lifted 60 times. No ref changed after the acknowledgement of a rule.

A token has its issuer's id but not its key, so it outlasts the removal of that key. The same holds for the tokens that an admin token issues, and the manual now says so.
