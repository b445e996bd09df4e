package store

import (
	"maps"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/sparse"
)

// Nobody can tell how a link's round trip is split between its directions, so an age that crosses it can be out by half of it.
// That is its blur. It adds up from link to link, and goes wherever the age goes.
// So does a difference from a measured age that was too small to correct. A start forgets it, and makes every age a guess.

const (
	// An age is promised within 2 s + 1%. Links may take so much of each, and hops and drift have the rest.
	allowedBlur, allowedBlurParts = 1500 * time.Millisecond, 200
	// A blur is forgotten once it is so small a part of the age.
	forgottenBlurParts = 1000
	// MaxBlur is the most that a message tells.
	MaxBlur = time.Hour
)

// blurs has the listed and held versions that have one. That can be the whole catalog, for which a map takes twice the memory.
type blurs struct {
	last    sparse.Table[versionBlur] // by item, the one that was last noted
	others  map[versionID]blur
	sweptAt time.Duration
}

type versionBlur struct {
	version item.Version
	blur
}

type blur struct{ by, savedAt time.Duration }

func (b blur) matters(now time.Duration) bool { return b.by > max(now-b.savedAt, 0)/forgottenBlurParts }

// TooBlurred reports whether an age may be out by more than is promised.
func TooBlurred(blur, age time.Duration) bool { return blur > allowedBlur+max(age, 0)/allowedBlurParts }

// Blur returns how far the age of a version may be out, though running clocks have measured it.
func (s *Store) Blur(i Index, v item.Version) time.Duration {
	if last := s.blurs.last.Find(int(i)); last != nil && last.version == v {
		return last.by
	}
	return s.blurs.others[versionID{s.Entry(i).Key, v}].by
}

// NoteBlur follows an age that has been taken from another device.
func (s *Store) NoteBlur(now time.Duration, key item.Key, v item.Version, savedAt, by time.Duration) {
	all, id := &s.blurs, versionID{key, v}
	i, known := s.Find(key)
	b := blur{max(all.others[id].by, by), savedAt}
	if known {
		b.by = max(s.Blur(i, v), by)
	}
	if !b.matters(now) {
		return
	} else if all.others == nil {
		all.others, all.sweptAt = map[versionID]blur{}, now
	}
	if s.sweepBlurs(now); !known {
		all.others[id] = b
		return
	}
	if was := all.last.Find(int(i)); was != nil && was.version != v {
		all.others[versionID{key, was.version}] = was.blur
	}
	*all.last.At(int(i)) = versionBlur{v, b}
	delete(all.others, id)
}

func (s *Store) sweepBlurs(now time.Duration) {
	all := &s.blurs
	if now < all.sweptAt+time.Minute {
		return
	}
	all.sweptAt = now
	isOver := func(i Index, v item.Version, b blur) bool {
		if !b.matters(now) || s.Entry(i).Version == v {
			return !b.matters(now)
		}
		_, held := s.Body(i, v)
		return !held
	}
	maps.DeleteFunc(all.others, func(id versionID, b blur) bool {
		i, known := s.Find(id.key)
		return !known || isOver(i, id.version, b)
	})
	for i := range Index(s.count) {
		if last := all.last.Find(int(i)); last != nil && isOver(i, last.version, last.blur) {
			all.last.Delete(int(i))
		}
	}
}
