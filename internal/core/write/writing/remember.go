package writing

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// needsReceipt reports whether the lack of a receipt would pass for a lost disk, or cost a waiting write its place.
// So each own item keeps that of its last version, however many keys come after it.
func (wr *Writer) needsReceipt(r *receipt) bool {
	if wr.byName[r.name] != nil || slices.ContainsFunc(wr.writes, func(w *write) bool { return w.about == r.name || r.isUnsavedBase(w.base, w.receipt) }) {
		return true
	}
	i, known := wr.Store.Find(r.key)
	if !known || wr.Store.Entry(i).Version == 0 {
		return wr.receipts.emptied[r.key] == r || known && r.version != 0
	}
	if r.version == 0 {
		return false
	}
	_, here := wr.Store.Body(i, r.version)
	same := item.SameAsOf(wr.Store.Type(i))
	signedAgain := same.Version != 0 && !same.Restored && r.version >= same.Version
	return here || signedAgain || r.version >= wr.Store.Entry(i).Version
}

// SignedOver returns the version over which this disk has signed an own one, and when that write came, for as long as it has its receipt.
func (wr *Writer) SignedOver(key item.Key, version item.Version) (over item.Version, at time.Duration, known bool) {
	r := wr.receipts.byVersion[holding.VersionID{Key: key, Version: version}]
	if r == nil || r.over >= version {
		return 0, 0, false
	}
	return r.over, r.at, true
}

// mendEndings is for a start. A write is answered once its version is pinned, and its receipt may have said so only later.
func (wr *Writer) mendEndings() {
	for _, b := range wr.shelf.Bodies() {
		if r := wr.receipts.byVersion[holding.VersionID{Key: wr.KeyOf(b.Index), Version: b.Version}]; r != nil && r.ending == open && b.Role == store.Pinned {
			r.ending = saved
			wr.receipts.put(r)
		}
	}
}
