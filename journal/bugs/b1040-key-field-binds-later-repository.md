# B1040, B1043: a key of an earlier repository decided a new request

- **Status:** fixed. The fixes of B454 and B810 caused it, and no release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** A program created its repository again and sent its first commit with the same `idempotency_key`. It got 200 with an oid that the repository lacked (B1040), or the rejection of the earlier repository (B1043). The manual of 0.7.0 says that a later repository executes it.
- **Cause:** Every keyed write searched the earlier owners of its name. A node cannot tell a delayed duplicate from a new, equal request.
- **Fix:** The field, and a request whose token is for one repository, search no earlier owner. Such a token can have sent no attempt there. While the name is free, they still get an earlier result.
- **Trade-off:** This undoes the fix of B454 for the field in a later repository, which B1044 lists. That needs a delayed attempt, whereas the success without an effect needed no fault. The header with an admin or service token keeps B454's rule, and the changelog has that upgrade step.
- **Changed test:** `key_field_has_a_former_result_only_under_the_name_of_its_commit` asserted the 200 in the later repository. It now checks the binding to the name while that is free.
- **Tests:** `former_owners::later_repository_executes_an_equal_commit_with_the_key_field_or_its_own_token`.
