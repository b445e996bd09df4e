package presence

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
)

// A later release puts its own fields beside the release, in word that goes by radio or over a link.
func TestWordIsReadPastFurtherFieldsUnlessTheyMustBeUnderstood(t *testing.T) {
	const now, release = time.Minute, wire.Release + 1
	further := func(fields field.List) (w wire.Writer) { w.Further(fields); return w }
	teller := newTable("ben", 1)
	tell(newTable("ada", 1), teller, now, true)
	teller.HearFields(ada, 1, releaseField(release))
	var afar wire.Writer
	teller.AppendAfar(now, &afar, Told{}, new(Round), 1000)
	for way, c := range map[string]struct {
		message []byte
		read    func(*Table, *wire.Reader)
	}{
		"radio": {beacon(teller, now), func(to *Table, r *wire.Reader) { to.ReadBeacon(now, ben, r, true, true) }},
		"link": {afar, func(to *Table, r *wire.Reader) {
			to.ReadAfar(now, ben, 1, r, Told{}, func(item.DeviceID, uint32, time.Duration) {})
		}},
	} {
		for tag, understood := range map[field.Tag]bool{120: true, field.Must | 120: false} {
			later := bytes.Replace(c.message, further(releaseField(release)), further(field.List("").With(tag, "later")+releaseField(release)), 1)
			to, r := newTable("cleo", 1), wire.NewReader(later)
			c.read(to, &r)
			_, _, _, heard := to.Word(ada)
			if known := maps.Collect(to.Releases(0))[ada] == release; slices.Equal(later, c.message) || heard != understood || known != understood || r.TooNew() == understood {
				t.Errorf("by %s, with tag %d: heard %v, release known %v, too new %v", way, tag, heard, known, r.TooNew())
			}
		}
	}
}

func TestAReleaseIsUnknownAfterARestart(t *testing.T) {
	to := newTable("ben", 1)
	tell(newTable("ada", 1), to, time.Minute, true)
	to.HearFields(ada, 1, OwnFields())
	if got := maps.Collect(to.Releases(0)); got[ada] != wire.Release {
		t.Fatalf("the releases are %v", got)
	}
	meet(to, 2*time.Minute, &sender{ada, 2 << 32})
	if to.HearFields(ada, 1, OwnFields()); len(maps.Collect(to.Releases(0))) > 0 {
		t.Error("its earlier run's release still counts")
	}
}
