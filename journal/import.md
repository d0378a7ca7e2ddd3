# Sending the refs of an import

An import must copy repositories with tens of thousands of refs, resume after an interruption, and never damage a
repository that is already in use.

## Resuming

A state file of finished repositories was the obvious design. It can disagree with the cluster, and it says nothing
about a half-imported repository. The import instead compares `git ls-remote` of the source with the cluster's refs.
Equal means done, a subset means interrupted, and anything else needs `--overwrite`. A second run over the curl and
redis repositories took 0.06 s.

## `git push` is quadratic

The first version ran `git push --atomic 'refs/*:refs/*'` from a clone whose `packed-refs` held one batch of 5,000
refs. The guess was that one pattern avoids Git's matching of each explicit refspec against all refs. It was wrong: a
repository of one commit and 20,001 branches took 131 s, of which 125 s were user time of the client. The likely
cause, not profiled, is that Git's HTTP helper passes the matched refs to `send-pack` as explicit refspecs again.

| Option | Verdict |
| --- | --- |
| Smaller batches | Each refspec is still matched against all remote refs. Not tried. |
| Push the objects under a temporary ref, then set the refs by transactions | Needs a synthetic commit for all tips, and leaves that ref behind after a crash. Not tried. |
| `git pack-objects`, and our own `git-receive-pack` request | Chosen: 1.6 s for the same repository. |

The chosen form also states every old oid, so a push with an unknown outcome is safe to repeat, and it reads refusals
from the report instead of from Git's messages. Its cost is a temporary file of the pack's size.

All times are single runs of a development build on a 32-core machine with a load average above 40.
