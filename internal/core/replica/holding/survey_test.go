package holding

import (
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// losses is a host that knows only when every device last lost its disk.
type losses struct {
	Host
	at time.Duration
}

func (l losses) Starts(item.DeviceID) (uint16, time.Duration) { return 0, l.at }

func (losses) RevokedAt(item.DeviceID) time.Duration { return wire.LongAgo }

func (losses) Word(item.DeviceID) (time.Duration, uint32, uint32, bool) { return 0, 0, 0, false }

// Bug 853.
func TestLaterWordOutweighsASurveysAnswer(t *testing.T) {
	const holder, other, askedAt = 1, 2, time.Minute
	for name, c := range map[string]struct {
		released item.DeviceID
		lostAt   time.Duration
		want     bool
	}{
		"another was released":     {other, wire.LongAgo, true},
		"the holder was released":  {holder, wire.LongAgo, false},
		"its disk was lost before": {other, askedAt - time.Second, true},
		"its disk was lost since":  {other, askedAt + time.Second, false},
	} {
		d, id := &Device{}, VersionID{Key: 1, Version: 1}
		d.Host = losses{at: c.lostAt}
		ss := surveys{Device: d, shelf: &Shelf{fellows: &fellows{Device: d}}, findings: map[VersionID]finding{
			id: {holder: holder, rank: 2 * bestRank, waitUntil: askedAt + surveyWait},
		}}
		ss.noteReleased(id, c.released)
		if got := ss.stillPinned(ss.findings[id]); got != c.want {
			t.Errorf("%s: the pin counts: %v, want %v", name, got, c.want)
		}
	}
}
