# Packed bodies: the commit signs the true one

## The problem

Layers, forms and text shrink 2 to 14 times. They were packed for the air, afresh by every sender, but the budget, the ranking and every
estimate of airtime counted their true size. So a cache held a quarter of what it could, and a layer ranked as if it cost four times its air.
At d3c70b5, `harbor --crews 12` missed 6.4% with bodies that pack 4.4 times, and 2.4% with bodies that much smaller.

## Options

| Option | Verdict |
| --- | --- |
| The owner signs the packed bytes | A delta between packed bodies is as large as the body. One between true bodies must be packed again to the very same bytes, so a new zstd build would break signatures. Old versions could never be packed |
| The commit signs the true body, and a field says how it is packed | Costs every commit 5 bytes, and old versions still could not be packed |
| **The commit signs the true body, and a stored body that is shorter is a zstd frame** | Chosen. No format of a commit or an export changes, and any device may pack any version |
| `Sealed` always holds both forms | Not built: every send and every read of a commit would unpack under the node's lock. `Body()` unpacks where the bytes are needed |

The catalog needs the packed size to rank what it does not hold. It is a hint, which a notice carries only for a body that packs, in a value that signed
notices left unused. The budget counts the bytes that really come. Two builds that pack differently only lose the adding up of their pieces.

The level, on the first 200 KB of each outside sample:

| zstd level | Damage layer | PDF form | Messages | Time for the layer | Encoder |
| --- | --- | --- | --- | --- | --- |
| fastest | 14.2 | 2.37 | 2.39 | 0.4 ms | 1.0 MB |
| **default** | 14.1 | 2.42 | 2.54 | 0.7 ms | 2.4 MB |
| better | 14.9 | 2.45 | 2.58 | 1.2 ms | 5.3 MB |
| best | 16.1 | 2.48 | 2.72 | 3.2 ms | 36 MB |

"Once" is not quite true: whoever applies a delta packs the result again. That and a handheld's memory speak against the higher levels.

## Measured

`lab sim` of `harbor --crews 12`, seed 1, at 5c6f2072. The second row is the same folder with every size and edit divided by 4.4.

| Bodies | miss | fresh | first read | worst tenth |
| --- | --- | --- | --- | --- |
| `--packs 4.4` | 2.44% | 94.7% | 13.9% | 5.0% |
| 4.4 times smaller | 2.20% | 95.0% | 13.5% | 4.0% |

On seed 8101 at fdc02241 they missed 2.10% and 2.21%, and their deltas took 10.4 and 10.2 MB. So packing leaves nothing to gain against smaller bodies.

The lab's bodies pack a little less than they are said to, since zstd needs a few bytes for each blank run. On random bytes nothing changes:
`harbor --crews 4 --seconds 400` gives the same history, byte for byte, before and after.

## What went wrong

- Two dozen tests filled a budget or the air with zeros, which now take no room. Some failed, and the others would have passed for nothing. All have random bytes now.
- One version can now have two lengths, and a file's name has its length. Writing the packed form over an old plain file, with a crash between its two renames, would have left a file that a start takes for damaged. A version now keeps the form in which it is held.
- The packed size made an entry 80 bytes, which a test forbids. Six flags now share a byte.

## No shared dictionary

Each kind of small record in the outside samples was split in two. Dictionaries of 16 KB were trained on first halves, and judged on second halves. Mean bytes a body, to which a commit adds about 290:

| Records | Count | True | Packed alone | Trained on the same kind | Trained on the other two kinds |
| --- | --- | --- | --- | --- | --- |
| Text messages | 1,058 | 91 | 86 | 61 | 86 |
| Cursor on Target XML | 23 | 665 | 392 | 234 | 392 |
| Single GeoJSON features | 934 | 647 | 379 | 163 | 378 |

A dictionary gains nothing on a kind that it has not seen, and a built-in one would have to stay for ever. On its own kind it saves 7 to 32% of a version, and less of its air, since
a small write's handshake and notice take as long as its body. The features' halves are of one layer, which flatters them. The XML's licence keeps it out of the product.

So none is built. If an incident's records turn out to be of one schema, the way is a dictionary that is itself an item. zstd frames name theirs, so the stored form needs no change,
but a version would then be unreadable without another item, which no promise allows for yet.
