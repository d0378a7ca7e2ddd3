# Service tokens are signed claims, and bound what they issue

**Conclusion.** A service token is a third grant in the signed claims: owners and operations. One function, `Claims::bind_to_issuer`,
runs on the finished claims of every issued token, so a later claim that permits pushes is covered without a change.

## Problem

The service that gives each agent its token had to hold the admin token, which can purge every repository.

## Decisions

| question | choice | rejected |
| --- | --- | --- |
| Where are permissions kept? | In the token, so a check costs no read. | Roles in the system group: changeable, but every node would need a current copy, as for revocations. |
| A longer `ttl_seconds` than the issuer has left | Shortened; `expires_at` shows it. | An error would stop every issuance an hour before the service token expires. |
| The issuer is revoked | Its tokens carry its id, and end too. | Otherwise a leaked service token could leave tokens that nobody can list. |
| Revocation by a service token | Only by value, of a repository's token. | An id does not tell whose token it is, and could be the admin token's. |
| Purge and collection | Admin only: they cannot be undone. | |
| A new administrative route | Admin only until it is listed. | |

## Found on the way

Reads that arrive together share one opened repository, which held the first request's token id. A long poll checked that id when it woke,
so the revocation of one client's token could fail another client's poll with 401. A poll now only makes the revocation list current, and each
request checks its own token.
