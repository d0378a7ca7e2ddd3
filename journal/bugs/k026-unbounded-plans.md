# K26: the plans of a packing and a rebuild grow with the input

It still holds, by a model's reading of the code. Nothing was measured. The memory budget excludes storage and lets replication exceed it, so no promise is broken.

| Plan | Growth | Bound |
| --- | --- | --- |
| A segment | It ends only at a commit on the first-parent path of the default branch, so it has all that one commit adds or merges: an estimated 350 bytes per object | None. The 20 million objects of one push would take about 7 GB. |
| A rebuild or catch-up | One record of about 100 bytes per missing commit, and the tables around it | The commits of the repository |

A node with too little memory for such a segment would be killed, and would plan the same segment after its restart. That was not run.
