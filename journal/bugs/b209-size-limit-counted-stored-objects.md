# B209: `max_stored_size` rejected a push without a new object

- **Finder:** an independent tester (a model).
- **Symptom:** with a limit of 12 MiB, an agent could not push the commit of 8 MiB that another had pushed. Its advertisement omitted that branch, so Git sent the objects again.
- **Cause:** the admission counted every entry of the pack, although the insertion skips the stored ones.
- **Fix:** it pins the objects of the pack, and counts those that the insertion will store (corrected by [B223](b223-logged-pack-relied-on-packed-copy.md)).
- **Limit:** concurrent pushes of the same new objects each count them. A logged pack stores and counts packed objects again ([B210](b210-logged-pack-duplicated-packed-objects.md)).
- **Cost:** one more lookup per pushed object on the coordinator, in a repository with a limit. It was not measured.
- **Test:** `space::counts_only_the_absent_objects_of_a_pack_against_the_size_limit`.
