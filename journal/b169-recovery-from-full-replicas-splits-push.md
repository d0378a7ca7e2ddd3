# B169: a recovery from full replicas keeps half of an atomic push (open)

- **Finder:** an independent tester (a model).
- **Symptom:** three disks are lost, and the other two have merged an atomic push without its objects. The recovery reverts the unreadable ref, but not a
  branch that the push deleted. After a further push, `related_refs` does not name that branch either. Version 0.3.0 kept both earlier values.
- **Cause:** the fix of B96 keeps a fallback value only for a ref whose new value is unreadable, and without the id of the transaction that replaced it.
- **A fix needs** the replaced register and the replacing transaction of every ref that such a replica changes. It was not attempted.
