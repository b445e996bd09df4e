package basemap

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/binary"
	"encoding/json"
	"maps"
	"slices"

	"github.com/paulmach/orb/maptile"

	"example.com/cairn/internal/device/api/schema"
)

// Pack makes a small file, with one directory, of vector tiles or of PNG pictures. The lab's demo and the tests need one.
func Pack(about schema.Basemap, tiles map[maptile.Tile][]byte) []byte {
	id := func(t maptile.Tile) uint64 { return tileID(uint32(t.Z), t.X, t.Y) }
	h := header{
		Magic: [7]byte([]byte(magic)), Version: 3, Clustered: 1, Compression: gzipped, TileCompression: gzipped, Kind: vector,
		Addressed: uint64(len(tiles)), Entries: uint64(len(tiles)), Contents: uint64(len(tiles)), MinZoom: uint8(about.MinZoom), MaxZoom: uint8(about.MaxZoom),
		West: int32(about.Extent.West * 1e7), South: int32(about.Extent.South * 1e7), East: int32(about.Extent.East * 1e7), North: int32(about.Extent.North * 1e7),
	}
	var steps, runs, lengths, offsets, contents []byte
	var last uint64
	for _, t := range slices.SortedFunc(maps.Keys(tiles), func(a, b maptile.Tile) int { return cmp.Compare(id(a), id(b)) }) {
		if bytes.HasPrefix(tiles[t], []byte("\x89PNG")) {
			h.Kind = png
		}
		packed := gzipOf(tiles[t])
		steps, runs, last = binary.AppendUvarint(steps, id(t)-last), append(runs, 1), id(t)
		lengths, offsets = binary.AppendUvarint(lengths, uint64(len(packed))), binary.AppendUvarint(offsets, uint64(len(contents))+1)
		contents = append(contents, packed...)
	}
	metadata, _ := json.Marshal(map[string]string{"attribution": about.Credit}) // strings always encode
	file := make([]byte, binary.Size(h))
	add := func(part []byte) section {
		file = append(file, part...)
		return section{uint64(len(file) - len(part)), uint64(len(part))}
	}
	h.Root = add(gzipOf(slices.Concat(binary.AppendUvarint(nil, h.Entries), steps, runs, lengths, offsets)))
	h.Metadata, h.Leaves, h.Tiles = add(gzipOf(metadata)), add(nil), add(contents)
	_, _ = binary.Encode(file, binary.LittleEndian, h) // it has room
	return file
}

func gzipOf(content []byte) []byte {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	w.Write(content) // a buffer takes everything
	w.Close()
	return packed.Bytes()
}
