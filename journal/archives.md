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

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### Loading and exporting

- **An export** holds the device's current versions, and notes what it may lack. It is signed but not encrypted, and only the same incident takes it. `export` exits 1 if an item that the device had is not in the file.
- **For a whole record**, export from a device whose budget fits everything, after `cairn keep '' --wait 10m`. For couriers, `--since` writes only what is new. `unpack` makes ordinary files of an export.
- **`import`** exits 1 unless all of the file is held and synced at its end. Of several files it takes revocations first, stops if one of those fails, and takes the latest export last. Those with versions that it had not listed must fit together, or the later ones get the room. A stopped device has the copy budget of its last run. A new folder takes everything, but the exit code is 1 if the default budget would not keep it.
- **An imported age** leaves out the time in the file, so it is a lower bound until a neighbour knows better.

### Couriers

`--since` leaves out every version that earlier exports have. It takes a file, or a folder's `*.cairn` files, and may be repeated. They can be from any device, so a file that came from the other site is not carried back. Those of releases up to 41fce4a have no checksums, and do not count.
So the other site must import every file on the stick. Export from the device with the largest `--copy-budget`, after `cairn keep '' --wait 10m`, since an export has only what its device holds.
Each device carries a revoked one's versions once more, since only a sound device's export from after the revocation vouches for them. An export that is killed leaves a `*.part` file, which nothing reads.
