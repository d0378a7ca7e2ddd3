# B951: a token that may create repositories can name any `origin_id`

- **Status:** closed. It breaks no promise.
- **Finder:** a review of the code.
- **Effect:** The erasures of a family then also name that repository, and its erasures name the family.
- **Reason:** The lists are a superset by design: the repositories that may hold the objects. Only an admin token gets them. An origin gives no access, hides no relative, and an erasure changes no named repository besides its own. The id has 96 random bits, so the token's holder must have read a relative, and may really have a copy.
- **Rejected option:** Requiring an admin token. A restore with a service token would then lose the origin, and an erasure would miss a real copy.
