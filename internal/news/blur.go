package news

import (
	"maps"
	"time"

	"example.com/cairn/internal/store"
)

// Nobody can tell how a link's round trip is split between its directions, so an age that crosses it can be out by half of it.
// That is its blur. It adds up from link to link, and goes along with the notice.

const (
	// An age is promised within 2 s + 1%. Links may take so much of each, and hops and drift have the rest.
	allowedBlur, allowedBlurParts = 1500 * time.Millisecond, 200
	// A blur is forgotten once it is so small a part of the age.
	forgottenBlurParts = 1000
	maxBlur            = time.Hour
)

// blurs has those of the catalog's versions that have one.
type blurs struct {
	of      map[store.Index]time.Duration
	sweptAt time.Duration
}

func blurMatters(blur, age time.Duration) bool { return blur > age/forgottenBlurParts }

func isTooBlurred(blur, age time.Duration) bool { return blur > allowedBlur+age/allowedBlurParts }

// Blur returns how far links may have put the age of an item's version out.
func (n *News) Blur(i store.Index) time.Duration { return n.blurs.of[i] }

// TooBlurred reports whether that may be more than is promised.
func (n *News) TooBlurred(now time.Duration, i store.Index) bool {
	return isTooBlurred(n.Blur(i), max(now-n.Store.Entry(i).SavedAt, 0))
}

// NoteBlur follows an age that the catalog has taken.
func (n *News) NoteBlur(now time.Duration, i store.Index, blur time.Duration) {
	b := &n.blurs
	if blurMatters(blur, now-n.Store.Entry(i).SavedAt) {
		b.of[i] = max(b.of[i], (blur + ageUnit - 1).Truncate(ageUnit))
	}
	if now > b.sweptAt+time.Minute {
		b.sweptAt = now
		maps.DeleteFunc(b.of, func(i store.Index, blur time.Duration) bool { return !blurMatters(blur, now-n.Store.Entry(i).SavedAt) })
	}
}
