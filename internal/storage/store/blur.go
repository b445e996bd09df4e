package store

import (
	"maps"
	"time"

	"example.com/cairn/internal/model/item"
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

// blurs has the listed and held versions that have one.
type blurs struct {
	of      map[versionID]blur
	sweptAt time.Duration
}

type blur struct{ by, savedAt time.Duration }

func (b blur) matters(now time.Duration) bool { return b.by > max(now-b.savedAt, 0)/forgottenBlurParts }

// TooBlurred reports whether an age may be out by more than is promised.
func TooBlurred(blur, age time.Duration) bool { return blur > allowedBlur+max(age, 0)/allowedBlurParts }

// Blur returns how far the age of a version may be out, though running clocks have measured it.
func (s *Store) Blur(i Index, v item.Version) time.Duration {
	return s.blurs.of[versionID{s.Entry(i).Key, v}].by
}

// NoteBlur follows an age that has been taken from another device.
func (s *Store) NoteBlur(now time.Duration, key item.Key, v item.Version, savedAt, by time.Duration) {
	all, id := &s.blurs, versionID{key, v}
	if b := (blur{max(all.of[id].by, by), savedAt}); b.matters(now) {
		if all.of == nil {
			all.of, all.sweptAt = map[versionID]blur{}, now
		}
		s.sweepBlurs(now)
		all.of[id] = b
	}
}

func (s *Store) sweepBlurs(now time.Duration) {
	if now < s.blurs.sweptAt+time.Minute {
		return
	}
	s.blurs.sweptAt = now
	maps.DeleteFunc(s.blurs.of, func(id versionID, b blur) bool {
		i, known := s.Find(id.key)
		if !known || !b.matters(now) {
			return true
		}
		_, held := s.Body(i, id.version)
		return !held && s.Entry(i).Version != id.version
	})
}
