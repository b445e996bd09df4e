package news

import (
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/link"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

// The forms of a notice. Only deletions and the highest version numbers are signed: the others can
// retire a copy, but never put bytes before a reader, erase a backup or use up an item's numbers.
const (
	bare      = iota // key, version, size and age
	described        // owner, name, type and place for the key
	signed           // the commit and its age
	formBits  = 2

	ageUnit = 50 * time.Millisecond
	// transit is how long a frame usually takes from one device's step to the next's.
	transit = 30 * time.Millisecond

	maxDescribeKeys = 160
)

func (n *News) writeNotice(w *wire.Writer, now time.Duration, i store.Index, describe bool) {
	e := n.Store.Entry(i)
	switch proof := n.Store.Proof(i); {
	case proof != nil:
		w.Uint(signed)
		w.Bytes(proof)
	case describe:
		w.Uint(uint64(e.Size)<<formBits | described)
		w.String(n.Store.Owner(i))
		w.String(n.Store.Name(i))
		w.String(n.Store.Type(i))
		writePlace(w, e.Place)
		w.Version(uint64(e.Version))
	default:
		w.Uint(uint64(e.Size) << formBits) // bare
		w.Fixed(uint64(e.Key), 8)
		w.Version(uint64(e.Version))
	}
	w.Age(now-e.SavedAt, ageUnit)
}

func writePlace(w *wire.Writer, p item.Place) {
	if !p.Known {
		w.Bytes(nil)
		return
	}
	w.Uint(8)
	w.Fixed(uint64(uint32(p.Lat)), 4)
	w.Fixed(uint64(uint32(p.Lon)), 4)
}

func readPlace(r *wire.Reader) item.Place {
	field := wire.NewReader(r.Bytes(8))
	if p := (item.Place{Lat: int32(field.Fixed(4)), Lon: int32(field.Fixed(4)), Known: true}); field.OK() {
		return p
	}
	return item.Place{}
}

// notice is one entry as heard. Its slices point into the frame.
type notice struct {
	form              int
	key               item.Key
	version           item.Version
	size              int
	savedAt           time.Duration
	owner, name, kind []byte
	place             item.Place
	commit            *item.Commit // not yet verified
}

func readNotice(r *wire.Reader, now time.Duration) (v notice) {
	head := r.Uint(item.MaxBodyBytes<<formBits | described)
	v.form, v.size = int(head&(1<<formBits-1)), int(head>>formBits)
	switch v.form {
	case bare:
		v.key, v.version = item.Key(r.Fixed(8)), item.Version(r.Version())
	case described:
		v.owner, v.name, v.kind = r.Bytes(item.MaxOwnerBytes), r.Bytes(item.MaxNameBytes), r.Bytes(item.MaxTypeBytes)
		v.place, v.version = readPlace(r), item.Version(r.Version())
		v.key = item.KeyOf(string(v.owner), string(v.name))
	case signed:
		if c, _, err := item.ParseHead(r.Bytes(item.MaxHeadBytes)); err == nil {
			v.commit, v.key, v.version = c, c.Key(), c.Version
		}
	}
	if v.savedAt = now - transit - r.Age(ageUnit); v.version == 0 || v.version > item.MaxUnsignedVersion && v.form != signed {
		r.Fail()
	}
	return v
}

// IsBacklog reports whether a message of notices is too long to be of fresh writes alone.
func IsBacklog(bytes int) bool { return bytes > wire.MaxMessageBytes/2 }

// Brings reports whether a message of notices has any that this catalog lacks.
func (n *News) Brings(notices []byte) bool {
	for r := wire.NewReader(notices); r.More(); {
		v := readNotice(&r, 0)
		if i, known := n.Store.Find(v.key); r.OK() && (!known || v.version > n.order.version(i)) {
			return true
		}
	}
	return false
}

// HearNotices takes a message of notices. Its ages count up to heardAt, when it would have come had it not waited anywhere.
func (n *News) HearNotices(now, heardAt time.Duration, from item.DeviceID, r *wire.Reader) {
	backlog, crowded := IsBacklog(r.Len()), len(n.Links.Neighbours()) > manyNeighbours
	if c := &n.compare; from == c.peer && c.tries > 0 && (backlog || !n.start.level) {
		c.due = max(c.due, now+n.patience()) // the answer is still coming
	}
	covered := n.Links.Covered(from)
	uncovered := n.Links.Good().Without(covered)
	due, fewest := now+n.floodDelay(uncovered), 1
	if backlog && crowded {
		fewest = backlogAudience
	}
	var unknown []item.Key
	for r.More() {
		v := readNotice(r, heardAt)
		if !r.OK() {
			break
		}
		i, known := n.Store.Find(v.key)
		mine := item.Version(0)
		if known {
			mine = n.order.version(i)
		}
		switch {
		case v.version == mine:
			n.flood.heard(i, covered, crowded, fewest)
		case v.version < mine:
			n.flood.add(i, due, link.Mask{}, true)
		case mine == 0 && v.form == bare:
			unknown = append(unknown, v.key)
		default:
			if i, ok := n.merge(now, i, v); ok && uncovered.Count() >= fewest && n.start.level {
				n.flood.add(i, due, uncovered, false)
			}
		}
	}
	if backlog && len(n.flood.queue) > backlogNotices {
		n.flood.quietUntil = now + wire.Between(n.Rand, minQuiet, maxQuiet)
	}
	n.askToDescribe(from, unknown)
}

// merge takes a notice of a version above the catalog's.
func (n *News) merge(now time.Duration, i store.Index, v notice) (store.Index, bool) {
	l := store.Listing{Version: v.version, Size: v.size, SavedAt: v.savedAt}
	switch v.form {
	case bare:
		n.Store.Raise(i, v.version, v.size, v.savedAt)
		n.rose(now, i)
		return i, true
	case described:
		l.Owner, l.Name, l.Type, l.Place = string(v.owner), string(v.name), string(v.kind), v.place
		if item.CheckOwner(l.Owner) != nil || item.CheckName(l.Name) != nil || item.CheckType(l.Type) != nil {
			return i, false
		}
	case signed:
		if n.Identity.VerifyCommit(v.commit) != nil {
			return i, false
		}
		l = store.ListingOf(&item.Sealed{Commit: *v.commit}, v.savedAt)
	}
	i, fresh, _ := n.learn(now, l) // the store reports a refusal
	return i, fresh
}

// askToDescribe asks for the names behind keys. Few of those who heard the same
// notices ask: a device that stays without them gets them in its next comparison.
func (n *News) askToDescribe(from item.DeviceID, keys []item.Key) {
	if len(keys) == 0 || from != n.compare.peer {
		return
	}
	n.compare.namesAsked = true
	w := n.writer()
	w.Fixed(uint64(from), 4)
	for _, key := range keys[:min(len(keys), maxDescribeKeys)] {
		w.Fixed(uint64(key), 8)
	}
	n.Out.Add(wire.Describe, *w)
}

func (n *News) hearDescribe(now time.Duration, r *wire.Reader) {
	if item.DeviceID(r.Fixed(4)) != n.self {
		return
	}
	for r.More() {
		if i, ok := n.Store.Find(item.Key(r.Fixed(8))); ok && n.order.version(i) > 0 {
			n.flood.add(i, now, link.Mask{}, true).describe = true
		}
	}
}
