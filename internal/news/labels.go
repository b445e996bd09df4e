package news

import (
	"hash/crc32"
	"maps"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	// unfamiliarFor is how long after its saving others may not know a new name, type or place.
	unfamiliarFor = 15 * time.Minute
	maxUnfamiliar = 4096
)

// labels remembers the items whose notices must say more than the key and the version.
type labels map[store.Index]label

type label struct {
	until      time.Duration
	namedIn    item.Version // the first that this device knew
	relabelled bool
}

func (ls labels) note(now time.Duration, i store.Index, l store.Listing, named bool) {
	if until := l.SavedAt + unfamiliarFor; until > now && len(ls) < maxUnfamiliar {
		if named {
			ls[i] = label{until: until, namedIn: l.Version}
		} else {
			ls[i] = label{until: until, relabelled: true}
		}
	}
}

// form returns the shortest form of notice that should do for a version. Whoever lacks more after all asks for it.
func (ls labels) form(i store.Index, version item.Version) form {
	switch l := ls[i]; {
	case l.namedIn == version:
		return described
	case l.relabelled:
		return labelled
	}
	return bare
}

// labelCheck sums up an item's type and place.
func (n *News) labelCheck(i store.Index) uint16 {
	var w wire.Writer
	w.String(n.Store.Type(i))
	writePlace(&w, &item.Place{}, n.Store.Entry(i).Place)
	return uint16(crc32.ChecksumIEEE(w))
}

// canList reports whether the catalog, at version mine, has what a notice leaves out. It may have missed a change of type or place.
func (n *News) canList(v *notice, i store.Index, mine item.Version) bool {
	return v.form.hasName() || mine != 0 && (v.form == labelled || v.labelCheck == n.labelCheck(i))
}

func (ls labels) expire(now time.Duration) {
	if now/time.Second%60 == 0 {
		maps.DeleteFunc(ls, func(_ store.Index, l label) bool { return l.until < now })
	}
}
