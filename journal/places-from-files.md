# Places from files, and places through edits

## Who decides

Only `put` read a file's place, so the API and the page got none, and an edit without `--place` dropped it. The node now decides, in `whereabouts.Choose`. `put` calls the same function only to tell a person and to skip unchanged files. The page shrinks a photo before it saves, which strips the EXIF, so it asks `POST /v1/whereabouts` about the original. A second reader in JavaScript would have had its own faults.

## Telling a correction from the file's own place

A layer that grows must take its place and extent along, and a photo whose place a person corrected must keep it. The options were judged on paper.

| Option | Against |
| --- | --- |
| The file always wins | Repeating a folder's `put` erases corrections, and publishes the position of a photo saved with `--place none`. |
| The earlier version always wins | A flood that has grown keeps its old extent. |
| A signed flag "by hand" | No stored version has one, and the page and `restore` send every place explicitly. |
| **Compare the earlier version with what its own body names** | A KML file saved before it could be read looks as if its place had been refused, until `--place file`. |

The first draft also counted a place as a correction when the earlier body named none. Then one bad export between two good ones would have frozen the extent for good.

The API resolves a place when the request arrives, from the outbox or the saved version. That is not enough for an owner with an empty disk, so a write that names nothing takes the catalog's place when it is signed. A folder's `put` also waits for a device that is catching up. Taking out either one fails `TestWhatWasSetByHandOutlivesEditsAndRepeats`: the first loses a queued edit's place, the second three corrections.

That left a photo or layer on an empty disk taking the file's place over a correction, and a single `put` there lost a caption too. So every `put` waits, and such a file's place is chosen again when it is signed, against the body that custody has fetched by then. Keeping the catalog's place without that body was tried by accident: a new photo stayed at the old one's place, and a grown flood kept its extent. Reading the earlier body holds up the radio, so it is spared where the saved version was at hand when the request came. If that body stays out of reach, the file's place stands.

Types and urgency were lost in the same way. `put` now keeps the type unless the file is of another kind, and keeps urgency when it repeats a folder or only corrects a label. A new body is still urgent only if it says so, as was documented, since it may be the all-clear. The API still takes `Content-Type` as sent, because it describes the very bytes.

## EXIF

`bep/imagemeta` spun for ever on 76 bytes of HEIC, in versions 1.1.0 and 1.2.1. It also turns a blank fraction into 0, and gives up at an odd pointer ahead of the GPS directory. A timeout would have left the loop running in the node, and mended neither of those.

Every photo format holds its EXIF unpacked, so the reader searches for the TIFF header and follows one pointer. It parses no container, and so has no length to be misled by.

On the library's 139 sample photos, the old reader and the new agree on 138, with 16 positions. The other has its degrees as text with decimal commas, 52°50′34″, which the library and ExifTool 12.57 both read as 52°0′50″, 92 km off. It now gets no place, and a message.

## Layers

- **Strays.** 0,0 is always left out. A position over 500 km from the median, and 20 times as far as nine in ten, does not move the place. It leaves the extent only if it is a lone marker: a country's outline has far fewer corners than a town's, and would otherwise be cut off.
- **The 180th meridian.** The box leaves out the widest gap between shapes. An edge of over 270 degrees is taken to cross. At first an edge from 180 to -180 always meant a map of the world, and a property test found the track that merely passes through both.
- **Coordinate systems.** A list of ten refused Brazil's and the current one of the United States. The 494 now listed come from the EPSG dataset through PROJ 9.8. Accepting any system in degrees would put older datums hundreds of metres off.
- **KML and GPX** go through `x/net/html`'s tokenizer, which passes over stray `<` and control characters, and bounds a token. `encoding/xml` does neither.

The same line, written by GDAL as KML (two drivers), KMZ, a tiled overlay, a GPX route and track and a GeoJSON sequence, gave the same extent each time. No file from a real ATAK, Garmin or Google Earth was at hand; the tests imitate their forms.

## Bounds

A KMZ may unpack to 16 MB, one at a time, and a layer may have 250,000 positions. The worst of 16 crafted files took 0.9 s and allocated 206 MB in all. Eight minutes of fuzzing, 4.5 million files, found no hang, panic or place off the Earth.

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### Places

An item may have a place, and an **extent**: the box of ground that it covers. `--near` finds it by either. A write takes each from the first of these that has one:

1. `--place` and `--extent`. `none` removes them, and `--place file` goes back to the file's own.
2. An earlier correction: a version before that differs from what its own file said.
3. The file: a photo's EXIF position, or the box around a layer and its middle. A layer is PMTiles, or GeoJSON, KML, GPX or Cursor on Target, bare or in a KMZ, TAK data package, zip or gzip.
4. The version before.

Positions at 0,0, a mask around the world, and a few markers over 500 km from the rest, are left out. A lone outline with a narrow slit of over 500 km gives no place. `put` says what it has chosen.

### Places, follow-ups and the page

- **A place that an earlier release has corrected** gives way to the file's own if the owner has lost its disk, and the earlier version stays out of reach.
