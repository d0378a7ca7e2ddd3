# Small pushes beside clones and large pushes

## Measurement

Whole push p99 in ms at the slower near site, on an idle 32-core machine with one disk, from `bench --duration 15s
--report-interval 5s`. Real `git` clients ran in the second and third interval. The two loads alternated.

| load | alone | beside three `git clone --mirror` of the monorepo | beside three `git push` of 50 MB in a row |
| --- | --- | --- | --- |
| No fetch, no clone, no pack above 64 KB | 12.5, 7.1, 6.8 | 10.6, 8.2, 8.0 | 14.0, 14.5, 9.5 |
| Standard: 400 fetches/s, a depth-1 clone per second, packs up to 4 MB | 8.0, 6.6, 6.9 | 7.9, 7.9, 8.1 | 15.6, 19.5, 31.0 |

The fetches and large pushes of the standard load add nothing, and full clones add about 1 ms. Pushes of 50 MB, to another
repository, raise the p99 to 10 to 31 ms. The cause was not isolated. The candidates are the writeback of five copies to the
one disk, which `write_back_gradually` paces at up to 1 GB/s per node, and the delay proxy that carries four of them.

The first attempt at this measurement found that no `git clone` of the monorepo succeeded under the standard load: with
`ref-in-want`, a branch that was deleted after the listing failed the whole request. The load generator clones only `main`.
