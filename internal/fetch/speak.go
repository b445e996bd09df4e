package fetch

import (
	"slices"
	"time"

	"example.com/cairn/internal/wire"
)

func (f *Fetcher) schedule(tr *trail) {
	if !tr.listed {
		tr.listed, f.speaking = true, append(f.speaking, tr)
	}
	f.speakDue = min(f.speakDue, tr.seekDue, tr.haveDue)
}

// speak sends the seeks and answers that are due, and those that can ride along.
func (f *Fetcher) speak(now time.Duration) {
	riding := f.Out.Open() || slices.ContainsFunc(f.speaking, func(tr *trail) bool {
		return now >= tr.haveDue || now >= tr.seekDue && f.mayPass(now, tr)
	})
	f.speakDue = wire.Never
	f.speaking = slices.DeleteFunc(f.speaking, func(tr *trail) bool {
		if tr.version != f.Store.Entry(tr.index).Version {
			tr.seekDue, tr.haveDue = wire.Never, wire.Never
		}
		if now >= tr.haveDue || riding && tr.haveMayRide(now) {
			f.sendHave(now, tr)
		}
		if now >= tr.seekDue || riding && tr.seekMayRide(now) {
			f.sendSeek(now, tr)
		}
		due := min(tr.seekDue, tr.haveDue)
		f.speakDue, tr.listed = min(f.speakDue, due), due != wire.Never
		return !tr.listed
	})
	f.haves.Flush(f.Out)
	f.seeks.Flush(f.Out)
}

func (tr *trail) haveMayRide(now time.Duration) bool {
	return now+gatherFor >= tr.haveDue && !tr.haveRepeats.begun
}

// seekMayRide reports whether a seek may go early. Another's must first leave time for answers, and for better placed devices.
func (tr *trail) seekMayRide(now time.Duration) bool {
	if tr.seekDue == wire.Never || tr.seek.hops == 0 {
		return tr.seekDue != wire.Never
	}
	return !tr.hurried && now > tr.passedAt+gatherFor*3/4 && (!tr.uncovered.Empty() || now+gatherFor > tr.seekDue)
}
