package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/pack"
	"example.com/cairn/internal/storage/store"
)

const (
	// A block of blockNotices takes about 50 pieces. Smaller ones pack worse, and need more pieces to spare.
	blockNotices = 4096
	// maxBlockBytes bounds a block, and maxColumnBytes each of its columns once that is unpacked.
	maxBlockBytes, maxColumnBytes = 256 << 10, 2 << 20
	blockColumns                  = 7
)

// block has all its sender's versions in a stretch, with their names, and its latest news.
type block struct {
	stretch
	standing uint64 // see proof.go
	notices  []notice
}

func columnsOf[T wire.Writer | wire.Reader](c *[blockColumns]T) columns[T] {
	return columns[T]{&c[0], &c[1], &c[2], &c[3], &c[4], &c[5], &c[6]}
}

// writeBlock reports false if the items are too many for one.
func (n *News) writeBlock(now time.Duration, s stretch, items []store.Index) (w wire.Writer, fits bool) {
	var written [blockColumns]wire.Writer
	var last notice
	for _, i := range items {
		n.writeColumns(columnsOf(&written), &last, now, i, described, n.lateness.waited(now, i))
	}
	s.write(&w)
	w.Fixed(n.standing()*uint64(b2i(n.judges())), massBytes)
	fits = true
	for _, column := range written {
		w.Uint(uint64(len(column)))
		w.Bytes(pack.Pack(column))
		fits = fits && len(column) <= maxColumnBytes
	}
	n.ownSources(now).write(now, &w)
	return w, fits && len(w) <= maxBlockBytes
}

// readBlock takes one that was written at a time, but leaves its sources. It fails r unless all of it can be read.
func readBlock(r *wire.Reader, writtenAt time.Duration) (b block) {
	b.stretch, b.standing = readStretch(r, aboveAll), r.Fixed(massBytes)
	var unread [blockColumns]wire.Reader
	for at := range unread {
		size := int(r.Uint(maxColumnBytes))
		column, err := pack.Unpack(r.Bytes(maxBlockBytes), size)
		if unread[at] = wire.NewReader(column); err != nil {
			r.Fail()
		}
	}
	var last notice
	for c := columnsOf(&unread); r.OK() && c.head.More(); {
		v := readColumns(c, &last, writtenAt)
		if b.notices = append(b.notices, v); c.head.TooNew() {
			r.FailTooNew()
		} else if !v.form.hasName() || len(b.notices) > 2*blockNotices || slices.ContainsFunc(unread[:], func(c wire.Reader) bool { return !c.OK() }) {
			r.Fail()
		}
	}
	return b
}
