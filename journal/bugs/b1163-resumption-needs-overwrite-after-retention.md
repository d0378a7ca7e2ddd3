# B1163: after `retention`, two resumptions of an import need `--overwrite`

- **Status:** open. It is the cost of [B1041](b1041-first-import-cannot-resume.md), and a refusal that changes nothing.
- **Finder:** a review of the code.
- **Symptom:** A `--fast-forward` that must move a ref after a large push, and the resumption of an interrupted resumption, fail after `retention` although no client has written.
- **Cause:** A large push raises the versions of its refs as a forced update would. And the interrupted import's own pushes follow its checkpoint.
- **Rejected option, not built:** A checkpoint with its version in plain form would prove that no deletion has followed its write. It would miss one between the listing and that write, which only the checksum of the refs shows, and so bring back [B853](b853-resumed-import-undoes-deletion.md).
- **Test:** The expected failure is `backups_0_8/fast_forward_cannot_resume_after_retention`.
