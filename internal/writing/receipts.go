package writing

import (
	"cmp"
	"encoding/hex"
	"slices"
	"time"

	"example.com/cairn/internal/holding"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

const (
	receiptNotes = "write/"
	// maxReceipts is how many idempotency keys a device remembers. The oldest goes first.
	maxReceipts = 16_384
)

// receipts are the durable notes of what this disk has signed for each idempotency key.
type receipts struct {
	*holding.Device
	names []string // oldest first
}

type receipt struct {
	at             time.Duration
	request        uint64
	version, over  item.Version // the one signed, or 0 if it was put off, and the highest known at the time
	created, saved bool
}

func ReceiptName(idempotencyKey string) string {
	return receiptNotes + hex.EncodeToString(hash([]byte(idempotencyKey)))
}

func loadReceipts(d *holding.Device) *receipts {
	rs, at := &receipts{Device: d}, map[string]time.Duration{}
	for name := range d.Store.Notes(receiptNotes) {
		r, _ := rs.get(name)
		rs.names, at[name] = append(rs.names, name), r.at
	}
	slices.SortStableFunc(rs.names, func(a, b string) int { return cmp.Compare(at[a], at[b]) })
	return rs
}

func (rs *receipts) giveKeysBack(resumed []*write) {
	for _, w := range resumed {
		for _, name := range rs.names {
			if r, _ := rs.get(name); w.sealed.Version == r.version && r.request == w.Identity(rs.Identity.Device) {
				w.receipt, w.request, w.created = name, r.request, r.created
			}
		}
	}
}

func (rs *receipts) get(name string) (_ receipt, found bool) {
	r := wire.NewReader(rs.Store.Note(name))
	got := receipt{time.Duration(r.Int()), r.Fixed(8), holding.ReadVersion(&r), holding.ReadVersion(&r), holding.ReadFlag(&r), holding.ReadFlag(&r)}
	return got, r.OK()
}

// name reports whether this disk has the receipt of a version.
func (rs *receipts) name(v item.Version) bool {
	return slices.ContainsFunc(rs.names, func(name string) bool {
		r, _ := rs.get(name)
		return r.version == v
	})
}

// put does nothing for the empty name of a write without a key.
func (rs *receipts) put(name string, r receipt) {
	if name == "" {
		return
	}
	if rs.Store.Note(name) == nil {
		if rs.names = append(rs.names, name); len(rs.names) > maxReceipts {
			rs.Store.SetNote(rs.names[0], nil)
			rs.names = rs.names[1:]
		}
	}
	var w wire.Writer
	w.Int(int64(r.at))
	w.Fixed(r.request, 8)
	holding.WriteVersion(&w, r.version)
	holding.WriteVersion(&w, r.over)
	holding.WriteFlag(&w, r.created)
	holding.WriteFlag(&w, r.saved)
	rs.Store.SetNote(name, w)
}

func (rs *receipts) markSaved(name string) {
	if r, found := rs.get(name); found {
		r.saved = true
		rs.put(name, r)
	}
}

// restore takes back a put, given the note from before it.
func (rs *receipts) restore(name string, note []byte) {
	if rs.Store.SetNote(name, note); note == nil {
		rs.names = holding.Without(rs.names, name)
	}
}
