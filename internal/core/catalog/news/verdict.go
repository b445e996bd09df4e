package news

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// This is the side of a proof that judges sheets. proof.go has the other.

// sheetVerdict says that a device has all of a sheet but some entries, and the IDs of the others add up to a sum.
type sheetVerdict struct {
	lacked []byte // places in the sheet
	rest   uint64
}

// verdicts are those that a device can give without a list.
type verdicts struct {
	bySum map[uint64]sheetVerdict
	owed  []uint64
	due   time.Duration
	allAt time.Duration // when all may next be told
	ends  item.DeviceID // the question of this device
	// passedOn has the sheets that this device has passed on to a level one, whose verdicts it is to tell.
	passedOn map[uint64]bool
}

// standing is the mass of the catalog that answers for what this device confirms, or 0 if there is none.
func (n *News) standing() uint64 {
	switch p := &n.pages.proof; {
	case !p.active():
		return n.order.mass * uint64(b2i(!n.order.copied))
	case p.standing == noStanding || p.adrift:
		return 0
	default:
		return p.standing
	}
}

// judges reports whether this device can judge a sheet by its own catalog. One that is still at its proof only passes verdicts on.
func (n *News) judges() bool { return n.standing() != 0 && len(n.pages.proof.open) == 0 }

func (n *News) hearSums(now time.Duration, from item.DeviceID, r *wire.Reader) {
	v, to := &n.pages.verdicts, item.DeviceID(r.Fixed(4))
	n.pages.proof.othersUntil = now + 2*n.patience()
	var sums []uint64
	for r.Len() >= 8 {
		sums = append(sums, r.Fixed(8))
	}
	if p := &n.pages.proof; to == p.peer && len(sums) > sumsPerQuestion && p.isOpen(sums[1]) {
		n.yieldProof(now, to)
	}
	if to != n.self || !r.OK() || len(v.owed) > maxVerdicts {
		return
	}
	if n.standing() == 0 || len(n.pages.proof.open) > sumsPerQuestion {
		n.passOfferOn(now)
		return
	}
	// One that has missed so many has missed more, and its mates others. All of a catalog's take only about ten frames.
	if len(sums) > sumsPerQuestion && now >= v.allAt {
		sums, v.allAt = slices.Sorted(maps.Keys(v.bySum)), now+n.patience()
	}
	v.owed, v.due, v.ends = append(v.owed, sums...), now, from
}

func (n *News) hearSheet(now time.Duration, from item.DeviceID, r *wire.Reader) {
	to := item.DeviceID(r.Fixed(4))
	whole := *r
	sum, keyBytes := r.Fixed(8), int(r.Byte())
	if keyBytes == shortKey {
		if p := &n.pages.proof; p.isOpen(sum) {
			if len(p.listing) > 0 && from < n.self {
				p.listing, p.listedAt = nil, wire.LongAgo // two have begun at once
			}
			n.yieldProof(now, to)
		}
		n.noteBacklog(now, false)
		n.pages.fill.aliveAt, n.pages.proof.othersUntil = now, now+2*n.patience()
	}
	if to == n.self && keyBytes == shortKey && n.passSheetOn(now, sum, whole.Rest()) {
		return
	}
	if keyBytes != shortKey && (keyBytes != fullKey || to != n.self) || !n.judges() || to != n.self && n.pages.proof.active() {
		return
	}
	var found sheetVerdict
	for place, version := 0, item.Version(0); r.More(); place++ {
		version += item.Version(r.Uint(uint64(item.MaxVersion - version)))
		i, known := n.findListed(r.Fixed(keyBytes), keyBytes)
		has := known && n.order.version(i) >= version
		if has && !n.isUnconfirmed(i) {
			found.rest ^= item.VersionHash(n.Store.Entry(i).Key, version)
			continue
		}
		if found.lacked = append(found.lacked, byte(place)); place >= maxListed {
			r.Fail()
		} else if has && keyBytes == fullKey {
			n.pages.proof.await(n.order.slot(i), now-listAfter) // so as to have an answer the next time
		}
	}
	if v := &n.pages.verdicts; r.OK() {
		if v.keep(sum, found); to == n.self && len(v.owed) < maxVerdicts {
			v.owed, v.due = append(v.owed, sum), min(v.due, now+n.patience()/8*time.Duration(b2i(keyBytes == shortKey)))
		}
	}
}

// passSheetOn has a level device judge a mate's sheet, and reports whether it could. This one would lack all that the mate has heard of after it went off.
func (n *News) passSheetOn(now time.Duration, sum uint64, sheet []byte) bool {
	v := &n.pages.verdicts
	if !n.pages.proof.active() || len(v.owed) >= maxVerdicts {
		return false
	}
	if found, known := v.bySum[sum]; known && len(found.lacked) == 0 {
		v.owed, v.due = append(v.owed, sum), min(v.due, now+n.hop())
		return true
	}
	checker := n.chooseChecker(now, true)
	if checker == 0 || !n.start.neighbours[checker].level {
		return false
	}
	if v.passedOn == nil || len(v.passedOn) >= maxVerdicts {
		v.passedOn = map[uint64]bool{}
	}
	if v.passedOn[sum] = true; len(n.pages.proof.open) > fewSheets && n.pages.proof.isOpen(sum) {
		return true
	}
	w := n.beginPages(opSheet)
	w.Fixed(uint64(checker), 4)
	w.Raw(sheet)
	n.Out.Add(wire.Pages, *w)
	return true
}

func (n *News) findListed(key uint64, keyBytes int) (store.Index, bool) {
	if keyBytes == fullKey {
		return n.Store.Find(item.Key(key))
	}
	return n.Store.FindPrefix(uint32(key), 8*shortKey)
}

func (v *verdicts) keep(sum uint64, found sheetVerdict) {
	if v.bySum == nil || len(v.bySum) >= maxVerdicts {
		v.bySum = map[uint64]sheetVerdict{}
	}
	v.bySum[sum] = found
}

// sendVerdicts returns when more will be due. The last of an answer names its asker, who then lists the sheets that are left.
func (n *News) sendVerdicts(now time.Duration, frames int) time.Duration {
	v := &n.pages.verdicts
	for ; frames > 0 && now >= v.due; frames-- {
		var body wire.Writer
		fields := sourcesField(now, n.ownSources(now))
		if len(n.pages.proof.open) > 0 && n.pedigree.lostAt == wire.Never {
			fields = sourcesField(now, n.pedigree.sources) // none rests on its own disk
		}
		for ; len(v.owed) > 0 && len(fields)+len(body) < sheetBytes-300; v.owed = v.owed[1:] {
			found, known := v.bySum[v.owed[0]]
			if !known {
				continue
			}
			body.Fixed(v.owed[0], 8)
			whole := len(found.lacked) == 0 && found.rest == v.owed[0]
			if body.Byte(byte(b2i(whole))); !whole {
				body.Bytes(found.lacked)
				body.Fixed(found.rest, 8)
			}
		}
		w, ends := n.beginPages(opVerdicts), item.DeviceID(0)
		if len(v.owed) == 0 {
			ends, v.ends, v.due = v.ends, 0, wire.Never
		}
		w.Fixed(n.standing(), massBytes)
		w.Fixed(uint64(ends), 4)
		w.Raw(body)
		if n.Out.AddWith(wire.Pages, *w, fields); len(body) > 0 {
			n.repeatOffer(now)
		}
	}
	return v.due
}
