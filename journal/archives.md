# What a vehicle archives

A vehicle with a large budget should end up with what was saved around it. It did not: on real processes, two devices
with 20 GB stood beside 30 new saves of 50 KB and held none of them 35 s later. Pieces of a name that is not yet in
the catalog were ignored, and the cache has no reason to fetch what nobody reads.

A device with 1 GB or more now collects pieces of unknown names, and pursues a version that a neighbour saved in the
last minute. Fetching the whole catalog was not tried: harbor's would take over an hour of air, and `cairn keep ''` does
that on request. The question was what such a fetch is worth on the air.

    cairn lab sim laptop --budget 1GB --write-rate 1 --out DIR    # seed 1; all 48 devices are archives

| A saved version counts as | Miss, % | The two devices hold |
| --- | --- | --- |
| nothing (999 MB) | 17.2 | 0 of 30, before the change |
| kept by the user, 100 reads | 25.0 | 30 of 30 |
| a copy to refresh, 2 reads | 18.7 | 30 of 30 |

The last was chosen. As kept items they outbid reads, and could not be evicted. At the scenario's usual 0.17 writes a
second it costs 0.9 points (13.8 to 14.7), again with every device an archive.

## Files that went wrong without a word

Two slips with export files gave exit code 0 and lost records. An import stopped at the first file's end, so
`cat *.cairn | cairn import` dropped all the others; it now reads on, and other bytes after an end are an error. An export
with `--data` naming the folder above the right one made a new store there and wrote an empty file; it now wants a
`format` or a `log`. Refusing an import into an unused folder was rejected, as that is how a new device is loaded; it says so instead.
