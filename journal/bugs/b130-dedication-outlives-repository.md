# B130: a dedication could not be ended after a purge

- **Finder:** an independent tester (a model).
- **Symptom:** `cluster undedicate` answered "repository not found", so the five nodes stayed reserved and could not be removed.
- **Cause:** The only route found the group through the repository.
- **Fix:** `cluster undedicate --group NUMBER` and `DELETE /cluster/dedications/{group}`. The status names that command.
- **Failed attempts:** None. Falling back to the group of an unknown name was rejected, because a mistyped name could end another dedication.
- **Cost:** One new route.
- **Tests:** `membership_commands::ends_a_dedication_by_its_group_after_the_purge_of_the_repository`.
