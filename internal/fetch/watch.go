package fetch

import (
	"time"

	"example.com/cairn/internal/transfer"
	"example.com/cairn/internal/wire"
)

// Over a dozen hops some frame is nearly always lost. So while a read waits and the air
// is idle, each device sees to its own hop, and the reader seldom has to begin again.

const (
	// A watched pull is repeated after quickPull until the next hop is heard to be at work, and then after calmPull.
	quickPull, calmPull = 200 * time.Millisecond, time.Second
	// At every detourAfter pulls that it ignores, the other neighbours are asked. Only after maxWatched is it given up, since links fade for seconds.
	detourAfter, maxWatched = 2, 15
	// maxRepeats is how often a seek or an answer is sent again while nobody is heard to take it further.
	maxRepeats = 2
)

// watched reports whether a want's pull is one hop of several on which a read waits, on idle air.
func (f *Fetcher) watched(now time.Duration, w *want, tr *trail) bool {
	return w.waiting > 0 && (tr.beyond > 0 || w.relayed) && f.idle(now)
}

// atWork reports whether the relay that was pulled has been heard to pull or answer since.
func (w *want) atWork(tr *trail) bool {
	return w.pulled == tr.via && tr.beyond > 0 && w.pulledAt != wire.LongAgo && tr.viaAt > w.pulledAt
}

// noteSilence counts a watched pull that has been ignored, and reports whether the next hop is to be given up.
func (f *Fetcher) noteSilence(w *want, tr *trail, worth float32) bool {
	if w.ignored++; w.ignored%detourAfter == 0 {
		f.seekDetour(tr, worth)
	}
	return w.ignored > maxWatched
}

// seekDetour asks the neighbours for any other way than the trail's.
func (f *Fetcher) seekDetour(tr *trail, worth float32) {
	tr.silent = true
	f.writeSeek(tr, seek{maxHops, transfer.Scale(worth)}, true)
	f.Count("detours_sought", 1)
}

// repeats counts the further sendings of a seek or an answer.
type repeats struct {
	left  int
	begun bool
}

// repeatsFor allows repeats where there are too few others to make up for a loss.
func (f *Fetcher) repeatsFor(now time.Duration, hurried bool) (r repeats) {
	if hurried && len(f.Links.Neighbours()) <= fewNeighbours && f.quiet(now) {
		r.left = maxRepeats
	}
	return r
}

// repeatAt notes a sending, and returns when the next is due.
func (f *Fetcher) repeatAt(now time.Duration, r *repeats) time.Duration {
	if r.begun = r.left > 0; !r.begun {
		return wire.Never
	}
	r.left--
	return now + 3*tick + 4*f.patience()
}

// seekTaken ends the repeats of a seek, and answerTaken those of an answer.
func (tr *trail) seekTaken() {
	if tr.seekRepeats.begun {
		tr.seekRepeats, tr.seekDue = repeats{}, wire.Never
	}
}

func (tr *trail) answerTaken() {
	if tr.haveRepeats.begun {
		tr.haveRepeats, tr.haveDue = repeats{}, wire.Never
	}
}
