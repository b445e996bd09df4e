package news

import (
	"errors"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// form says what a notice has besides its size and age. Only deletions and the highest version numbers are signed: the
// others can retire a copy, but never put bytes before a reader, erase a backup or use up an item's numbers.
type form uint8

const (
	bare      form = iota // key, a check of the type and place, and version
	described             // owner, name, type, place and version
	signed                // the commit
	labelled              // key, type, place and version
	formBits  = 2
)

const (
	ageUnit              = 50 * time.Millisecond
	maxAge               = 50 * 365 * 24 * time.Hour
	maxGuess store.Guess = 1 << 62
	// transit is how long a frame usually takes from one device's step to the next's.
	transit = 30 * time.Millisecond
)

// notice is one entry of a message. Its fields travel as their differences from the
// notice before, which takes a named one from about 80 bytes to 30.
type notice struct {
	store.Listing // its Proof is not yet verified
	form          form
	key           item.Key
	labelCheck    uint32 // of a bare one
	sparedBy      uint32 // see retired.go
	remarks
}

// remarks go with an age.
type remarks struct {
	guess  store.Guess
	waited time.Duration // since it entered the island; 0 if that is not told
	blur   time.Duration // see store/blur.go
}

func (f form) hasName() bool { return f == described || f == signed }

// writeNotice appends the notice of an item after the last one, and makes it the last.
func (n *News) writeNotice(w *wire.Writer, last *notice, now time.Duration, i store.Index, f form) {
	n.writeWaited(w, last, now, i, f, n.lateness.waited(now, i))
}

// columns are where the fields of notices go. In a message they are all one. A block keeps them apart, since like fields pack better.
type columns[T wire.Writer | wire.Reader] struct{ head, texts, name, place, version, hallmark, age *T }

func oneColumn[T wire.Writer | wire.Reader](c *T) columns[T] { return columns[T]{c, c, c, c, c, c, c} }

// writeWaited is writeNotice for a version that has been in the island for so many whole seconds.
func (n *News) writeWaited(w *wire.Writer, last *notice, now time.Duration, i store.Index, f form, waited time.Duration) {
	n.writeColumns(oneColumn(w), last, now, i, f, waited)
}

func (n *News) writeColumns(w columns[wire.Writer], last *notice, now time.Duration, i store.Index, f form, waited time.Duration) {
	e, proof := n.Store.Entry(i), n.Store.Proof(i)
	if e.Version == 0 { // it has been retired and forgotten while it waited
		return
	}
	if w.head.Further(n.sparing(i)); e.Packed > 0 { // a signed notice has no size, so this costs the others nothing
		writeHead(w.head, e.Packed, signed)
	}
	if proof != nil {
		writeHead(w.head, 0, signed)
		w.name.Bytes(proof)
		writeAge(w.age, last, now-e.SavedAt, remarks{n.Store.Guess(i), waited, n.Store.Blur(i, e.Version)})
		return
	}
	if writeHead(w.head, e.Size, f); f == described {
		writeText(w.texts, &last.Owner, n.Store.Owner(i))
		writeText(w.name, &last.Name, n.Store.Name(i))
	} else {
		w.name.Fixed(uint64(e.Key), 8)
	}
	if f == bare {
		w.place.Fixed(uint64(n.Store.LabelCheck(i)), 4)
	} else {
		writeText(w.texts, &last.Type, n.Store.Type(i))
		writePlace(w.place, &last.Place, n.Store.Place(i))
	}
	w.version.Int(int64(e.Version - last.Version))
	last.Version = e.Version
	w.hallmark.Fixed(uint64(e.Hallmark), item.HallmarkBytes)
	writeAge(w.age, last, now-e.SavedAt, remarks{n.Store.Guess(i), waited, n.Store.Blur(i, e.Version)})
}

// writeHead never begins with a zero, so further fields can stand in front of a notice.
func writeHead(w *wire.Writer, size int32, f form) { w.Uint(1 + (uint64(size)<<formBits | uint64(f))) }

func readHead(r *wire.Reader) (size int, f form) {
	head := r.Uint(1 + (item.MaxLargeBytes<<formBits | uint64(labelled)))
	if head == 0 {
		r.Fail()
		return 0, bare
	}
	return int((head - 1) >> formBits), form((head - 1) % (1 << formBits))
}

// writeAge marks with an odd number an age whose remarks are not the last notice's.
func writeAge(w *wire.Writer, last *notice, age time.Duration, m remarks) {
	if m.guess.AtLeast() {
		age -= transit + ageUnit/2 // a lower bound must not grow by rounding, or by a hop that was quicker than usual
	}
	units := uint64((min(max(age, 0), maxAge) + ageUnit/2) / ageUnit)
	m.blur = (min(m.blur, store.MaxBlur) + ageUnit - 1).Truncate(ageUnit)
	differs := m != last.remarks
	if w.Uint(2*units + uint64(b2i(differs))); differs {
		w.Uint(uint64(min(m.guess, maxGuess)))
		if w.Uint(2*uint64(m.waited/time.Second) + uint64(b2i(m.blur > 0))); m.blur > 0 {
			w.Uint(uint64(m.blur / ageUnit))
		}
	}
	last.remarks = m
}

// readAge leaves the remarks in the last notice.
func readAge(r *wire.Reader, last *notice) time.Duration {
	number := r.Uint(2*uint64(maxAge/ageUnit) + 1)
	if number%2 == 1 {
		guess, waited := store.Guess(r.Uint(uint64(maxGuess))), r.Uint(2*uint64(maxClaim/time.Second)+1)
		if last.remarks = (remarks{guess: guess, waited: time.Duration(waited/2) * time.Second}); waited%2 == 1 {
			last.blur = time.Duration(r.Uint(uint64(store.MaxBlur/ageUnit))) * ageUnit
		}
	}
	return time.Duration(number/2) * ageUnit
}

// readNotice takes the notice after the last one.
func readNotice(r *wire.Reader, last *notice, now time.Duration) notice {
	return readColumns(oneColumn(r), last, now)
}

// readColumns fails the column of heads for a notice that is wrong as a whole.
func readColumns(c columns[wire.Reader], last *notice, now time.Duration) (v notice) {
	r := c.head
	v.sparedBy = readSparing(r.Further())
	if v.Size, v.form = readHead(r); v.form == signed && v.Size > 0 {
		v.Packed = v.Size
		v.Size, v.form = readHead(r)
	}
	switch v.form {
	case signed:
		if commit, _, err := item.ParseHead(c.name.Bytes(item.MaxHeadBytes)); err == nil {
			v.Proof, v.key, v.Version = commit, commit.Key(), commit.Version
		} else if errors.Is(err, item.ErrTooNew) {
			r.FailTooNew()
		}
	case described:
		v.Owner, v.Name = readText(c.texts, &last.Owner, item.MaxOwnerBytes), readText(c.name, &last.Name, item.MaxNameBytes)
		v.key = item.KeyOf(v.Owner, v.Name)
	default:
		v.key = item.Key(c.name.Fixed(8))
	}
	if v.form == bare {
		v.labelCheck = uint32(c.place.Fixed(4))
	} else if v.form != signed {
		v.Type, v.Place = readText(c.texts, &last.Type, item.MaxTypeBytes), readPlace(c.place, &last.Place)
	}
	if v.form != signed {
		last.Version += item.Version(c.version.Int())
		v.Version, v.Hallmark = last.Version, item.Hallmark(c.hallmark.Fixed(item.HallmarkBytes))
	}
	age := readAge(c.age, last)
	if v.SavedAt, v.remarks = now-transit-age, last.remarks; v.Version == 0 || v.Version > item.MaxUnsignedVersion && v.form != signed {
		r.Fail()
	}
	return v
}

func writeText(w *wire.Writer, last *string, text string) {
	shared := 0
	for shared < min(len(text), len(*last)) && text[shared] == (*last)[shared] {
		shared++
	}
	w.Uint(uint64(shared))
	w.String(text[shared:])
	*last = text
}

func readText(r *wire.Reader, last *string, limit int) string {
	shared := int(r.Uint(uint64(len(*last))))
	*last = (*last)[:shared] + string(r.Bytes(limit-shared))
	return *last
}

// find returns an item and the version that this catalog has of it, or 0.
func (n *News) find(key item.Key) (store.Index, item.Version) {
	if i, known := n.Store.Find(key); known {
		return i, n.order.version(i)
	}
	return 0, 0
}

// IsBacklog reports whether a message of notices is too long to be of fresh writes alone.
func IsBacklog(bytes int) bool { return bytes > wire.MaxMessageBytes/2 }

// Brings reports whether a message of notices has a version that this catalog lacks, or may have a better age.
func (n *News) Brings(notices []byte) bool {
	var last notice
	for r := wire.NewReader(notices); r.More(); {
		v := readNotice(&r, &last, 0)
		if i, mine := n.find(v.key); r.OK() && (v.Version > mine || v.Version == mine && v.guess.Beats(n.Store.Guess(i))) {
			return true
		}
	}
	return false
}

// merge takes a notice of a version above the catalog's, which has been in the island since a time.
func (n *News) merge(now, since time.Duration, i store.Index, v notice) (store.Index, bool) {
	l, with := v.Listing, labelHistory(0)
	switch v.form {
	case bare:
		old := n.order.version(i)
		n.Store.Raise(i, l.Version, l.Hallmark, l.Size, l.SavedAt)
		n.Store.NotePacked(i, l.Packed)
		n.rose(now, since, i, old, v.guess, 0)
		n.noteBlur(now, i, v.blur)
		return i, true
	case labelled:
		l.Owner, l.Name, with = n.Store.Owner(i), n.Store.Name(i), relabelled
	case signed:
		if n.Identity.VerifyCommit(l.Proof) != nil {
			return i, false
		}
		l = store.ListingOf(&item.Sealed{Commit: *l.Proof}, l.SavedAt)
		l.Packed = v.Packed
	}
	if n.dateRetired(now, i, &v); n.Retirement != nil && !n.Retirement.Takes(l, v.sparedBy) {
		return i, false
	}
	i, fresh, _ := n.learn(now, since, l, v.guess, with) // the store checks the text, and reports a refusal
	if fresh {
		n.noteBlur(now, i, v.blur)
	}
	return i, fresh
}

func (n *News) noteBlur(now time.Duration, i store.Index, blur time.Duration) {
	e := n.Store.Entry(i)
	n.Store.NoteBlur(now, e.Key, e.Version, e.SavedAt, blur)
}
