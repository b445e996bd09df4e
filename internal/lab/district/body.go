package district

import (
	"encoding/binary"
	"math"
	"math/rand/v2"

	"example.com/cairn/internal/model/item"
)

// ContentType is the type of every body that the lab writes.
const ContentType = "application/octet-stream"

// StoredType returns the type that the run's writes give an item.
func (d *District) StoredType(i int) string {
	if d.Items[i].Urgent {
		return item.MarkUrgent(ContentType)
	}
	return ContentType
}

// FirstBody returns an item's body before any write of the run.
func (d *District) FirstBody(item int) []byte {
	body := make([]byte, d.Items[item].Bytes)
	fill(body, d.Draw("body", item, 0))
	d.blank(body, 0, len(body))
	return body
}

// fill writes bytes that do not compress.
func fill(b []byte, seed uint64) {
	random := rand.NewPCG(seed, seed)
	for ; len(b) >= 8; b = b[8:] {
		binary.LittleEndian.PutUint64(b, random.Uint64())
	}
	copy(b, binary.LittleEndian.AppendUint64(nil, random.Uint64()))
}

// blank makes a part of a body pack as the scenario says. The start of every block stays random, so no packer can
// do better than that, and bodies have nothing else in common.
func (d *District) blank(body []byte, from, to int) {
	const blockBytes = 1024
	for start := from - from%blockBytes; start < to; start += blockBytes {
		size := min(blockBytes, len(body)-start)
		random := int(math.Ceil(float64(size) / max(d.Packs, 1)))
		if first, end := max(start+random, from), min(start+size, to); first < end {
			clear(body[first:end])
		}
	}
}

type edit struct {
	from, to int
	seed     uint64
}

// distinctBytes of an edit are never blank, so that no two writes have the same body.
const distinctBytes = 16

// editor makes the bodies of the run's writes. Each changes the item's last
// written body, whatever became of that write.
type editor struct {
	district *District
	writes   map[int]int
	edits    map[int][]edit // since the last whole rewrite: far smaller than the bodies
}

// edit replaces that many bytes of an item in one place, and returns a new copy of the whole body.
func (e *editor) edit(item, changed int) []byte {
	e.writes[item]++
	size, seed := e.district.Items[item].Bytes, e.district.Draw("body", item, e.writes[item])
	if changed >= size {
		e.edits[item], changed = nil, size
	}
	from := int(seed % uint64(size-changed+1))
	e.edits[item] = append(e.edits[item], edit{from, from + changed, seed})
	body := e.district.FirstBody(item)
	for _, edit := range e.edits[item] {
		fill(body[edit.from:edit.to], edit.seed)
		e.district.blank(body, edit.from+distinctBytes, edit.to)
	}
	return body
}
