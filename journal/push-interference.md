# Small pushes beside clones and large pushes

## Measurement

Whole push p99 in ms at the slower near site, on an idle 32-core machine with one disk, from `bench --duration 15s
--report-interval 5s`. Real `git` clients ran in the second and third interval. The two loads alternated.

| load | alone | beside three `git clone --mirror` of the monorepo | beside three `git push` of 50 MB in a row |
| --- | --- | --- | --- |
| No fetch, no clone, no pack above 64 KB | 12.5, 7.1, 6.8 | 10.6, 8.2, 8.0 | 14.0, 14.5, 9.5 |
| Standard: 400 fetches/s, a depth-1 clone per second, packs up to 4 MB | 8.0, 6.6, 6.9 | 7.9, 7.9, 8.1 | 15.6, 19.5, 31.0 |

The fetches and large pushes of the standard load add nothing, and full clones add about 1 ms. Pushes of 50 MB, to another
repository, raise the p99 to 10 to 31 ms.

The first attempt at this measurement found that no `git clone` of the monorepo succeeded under the standard load: with
`ref-in-want`, a branch that was deleted after the listing failed the whole request. The load generator clones only `main`.

## Cause

Each node started the writeback of a large pack at 1 MiB per millisecond. The disk writes about 1.8 GB/s, so the copies built a queue
as long as the packs, and the log's syncs waited in it. A test program without the nodes or the delay proxy showed it: five threads each synced
8 KiB 400 times a second, while five others wrote back 48 MiB each. Three runs on a shared 32-core VM, in ms:

| writeback | MB/s per writer | sync p50 | sync p90 |
| --- | --- | --- | --- |
| None | | 0.6 | 0.8 to 1.0 |
| 1 MiB per ms, as before | 364 to 379 | 36 to 62 | 94 to 114 |
| 256 KiB per ms | 219 to 227 | 1.3 to 1.6 | 2.9 to 3.4 |
| One chunk of 256 KiB in flight | 283 to 348 | 1.6 to 1.9 | 2.6 to 4.2 |
| The same, with a pause as long as the write | 160 to 168 | 0.7 to 1.0 | 2.8 to 3.3 |
| The same, with a pause of three times the write (chosen) | 129 to 138 | 0.6 to 0.7 | 1.9 to 2.2 |

A lower fixed pace would fail again on a slower disk. Two suspects were wrong: the delay proxy already had separate threads for bulk
connections, and the file system had no journal.

## Result

`bench isolation --parts large-pushes --large-pushes 4 --files 1000 --commits 50 --duration 3s --warm-up 1s`, alternately on an idle 32-core VM:

| writeback | whole push p99 alone | beside the large pushes | median large push |
| --- | --- | --- | --- |
| Before | 11.2, 6.1, 6.7 | 17.9, 18.7, 42.2 | 844, 680, 688 |
| After | 6.7, 6.2, 5.9 | 8.6, 7.7, 6.9 | 1,294, 1,303, 1,188 |

A large push takes about 70% longer while the log is active. The remaining 1 to 2 ms were not traced.
