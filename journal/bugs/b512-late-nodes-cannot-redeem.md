# B512: the staggered reboot of a site beside one failed node needed an operator

- **Finder:** an independent tester (a model).
- **Symptom:** The six machines of a site booted 4 s apart after far-1 had failed. The last two never voted, and their common groups were refused.
- **Cause:** A node that has redeemed has a new continuity id, and refuses the tickets that list its earlier one. The late nodes had two grants, one refusal and one silent peer in most groups, but needed three grants.
- **Fix:** Two verified grants and one refusal satisfy a group. A refusal stops a later redemption as a grant does, so three of four peers stop it, and any two verified grantors include one of them. The rule is safe beside that of 0.7.0, and needs no cluster version.
- **Rejected options:** Granting under the previous continuity id after a redemption. A grantor could be restored, lose a grant, and redeem, after which it no longer counts as rolled back. Two such grantors in turn would let an image redeem twice.
- **Cost:** None.
- **Tests:** `refquorum-membership`, `site_reboot_serves_every_group_beside_a_node_that_has_just_failed`; the sequence `large_site_reboots_beside_a_node_that_has_just_failed`. The simulation with restored images has the new mutation `SilenceIsRefusal`.
