# B1284: one header gets 200 with two oids

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model).
- **Symptom:** A new header gets 200 by its field while the name is free. After the next repository has committed that field under a third header, it gets that oid. Neither attempt has an effect.
- **Cause:** That of B1202: within one repository, the receipt of the field takes precedence over the rejection of the header.
- **Test:** `tests/known_bugs/run B1284`.
