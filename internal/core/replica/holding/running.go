package holding

import (
	"time"

	"example.com/cairn/internal/model/wire"
)

// A device hears nobody while it is off or paused. So a silence is measured in the time that it has run.

const (
	runningNote = "running"
	// runningNotedEvery bounds the running that a crash makes it forget. A longer gap between two reviews is a pause.
	runningNotedEvery = time.Minute
	maxBreaks         = 32
)

// running is when this device has lately not run.
type running struct {
	until, noted time.Duration // it is known to have run until then; its disk says so
	breaks       []span        // oldest first
}

type span struct{ from, to time.Duration }

// resume takes the time since the last run for a break. A folder of an earlier release does not say when that ended.
func (d *Device) resume() {
	r := wire.NewReader(d.Store.Note(runningNote))
	until := time.Duration(r.Int())
	for r.More() && until <= d.Now { // or device time has started again
		d.running.breaks = append(d.running.breaks, span{time.Duration(r.Int()), time.Duration(r.Int())})
	}
	d.running.until = min(until, d.Now)
	d.noteBreak()
}

// keepRunning is called at each review. Early in a run it notes more often, so that short runs add up too.
func (d *Device) keepRunning() {
	r := &d.running
	if d.Now > r.until+runningNotedEvery {
		d.noteBreak()
	} else if r.until = d.Now; d.Now > r.noted+min(r.noted-d.StartedAt, runningNotedEvery) {
		d.noteRunning()
	}
}

func (d *Device) noteBreak() {
	r := &d.running
	r.breaks, r.until = append(r.breaks, span{r.until, d.Now}), d.Now
	for d.ranSince(r.breaks[0].to) > presumedLost {
		r.breaks = r.breaks[1:]
	}
	if len(r.breaks) > maxBreaks {
		r.breaks[1].from -= r.breaks[0].to - r.breaks[0].from
		r.breaks = r.breaks[1:]
	}
	d.noteRunning()
}

func (d *Device) noteRunning() {
	var w wire.Writer
	w.Int(int64(d.Now))
	for _, b := range d.running.breaks {
		w.Int(int64(b.from))
		w.Int(int64(b.to))
	}
	d.Store.SetNote(runningNote, w)
	d.running.noted = d.Now
}

// ranSince returns how long this device has run since a time. Beyond presumedLost it may say more.
func (d *Device) ranSince(t time.Duration) time.Duration {
	ran := d.Now - t
	for _, b := range d.running.breaks {
		ran -= max(b.to-max(b.from, t), 0)
	}
	return ran
}
