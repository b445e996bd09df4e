package node

import (
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/radio"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/testing/knownbug"
)

// slowCard takes its time over each body while isSlow is set.
type slowCard struct {
	disk.FS
	isSlow       atomic.Bool
	begun, ended atomic.Int32
}

func (c *slowCard) ReadFile(name string) ([]byte, error) {
	if strings.Contains(name, "_") && c.isSlow.Load() {
		c.begun.Add(1)
		defer c.ended.Add(1)
		time.Sleep(300 * time.Millisecond)
	}
	return c.FS.ReadFile(name)
}

func deviceWith(t *testing.T, card *slowCard, bodies ...string) *Device {
	id := must(must(identity.NewIncident("flood", rand.Reader)).Enroll("ada", rand.Reader))
	config := Config{Identity: id, DataDir: t.TempDir(), BudgetBytes: core.DefaultBudgetBytes, BitsPerSecond: core.DefaultBitsPerSecond}
	d := must(open(config, "", func(folder disk.FS) disk.FS { card.FS = folder; return card }))
	t.Cleanup(func() { must(0, d.Close()) })
	for i, body := range bodies {
		must(d.Import(id.Seal(item.Commit{Name: fmt.Sprint("item", i), Version: 1}, []byte(body)).Bytes, 0))
	}
	return d
}

// Bug 1386.
func TestTheNodeGoesOnWhileTheFirstReadyReadsASlowCard(t *testing.T) {
	const items = 60
	card := &slowCard{}
	d := deviceWith(t, card, strings.Fields(strings.Repeat("text ", items))...)
	d.Sync(time.Minute)
	card.isSlow.Store(true)
	answer := make(chan core.Readiness, 1)
	go func() { answer <- d.Readiness(core.Selection{}) }()
	for card.begun.Load() == 0 {
		if time.Sleep(time.Millisecond); len(answer) > 0 {
			t.Fatal("it has read no body")
		}
	}
	before := card.ended.Load()
	d.Entry("ada", "item0")
	waitedFor := card.ended.Load() - before
	card.isSlow.Store(false)
	if held := (<-answer).Held.Items; held != items || waitedFor > items/2 {
		t.Fatalf("%d items are ready, and a look at the catalog has waited for %d reads", held, waitedFor)
	}
}

// looksWhileReading reports whether a look at the catalog has begun and ended within one of the card's reads for some work.
func looksWhileReading(d *Device, card *slowCard, work func()) (looked bool) {
	d.Sync(time.Minute)
	card.isSlow.Store(true)
	var done atomic.Bool
	go func() { work(); done.Store(true) }()
	for ; !done.Load(); time.Sleep(time.Millisecond) {
		ended := card.ended.Load()
		reading := card.begun.Load() > ended
		if d.Entry("ada", "item0"); reading && card.ended.Load() == ended {
			looked = true
		}
	}
	return looked
}

// Bug 1386.
func TestTheNodeGoesOnWhileASlowCardGivesOneBody(t *testing.T) {
	const items = 5
	for name, gets := range map[string]func(d *Device, name string) bool{
		"a read": func(d *Device, name string) bool {
			return must(d.Read(t.Context(), core.ReadRequest{Owner: "ada", Name: name, HasFloor: true, Min: 1, Wait: time.Minute})).Sealed != nil
		},
		"an export": func(d *Device, name string) bool { _, _, ok := d.Export("ada", name); return ok },
		"ready":     func(d *Device, name string) bool { return d.Readiness(core.Selection{Prefix: name}).Held.Items == 1 },
		"a repeated import": func(d *Device, name string) bool {
			return !must(d.Import(d.identity.Seal(item.Commit{Name: name, Version: 1}, []byte("text")).Bytes, 0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			card := &slowCard{}
			d := deviceWith(t, card, strings.Fields(strings.Repeat("text ", items))...)
			var running sync.WaitGroup
			running.Go(func() { must(0, d.Run(t.Context(), radio.None())) })
			t.Cleanup(running.Wait)
			var judge testing.TB = t
			if name == "a repeated import" {
				judge = knownbug.Always(t, 1386, "^the catalog has waited for the card$")
			}
			if !looksWhileReading(d, card, func() {
				for n := range items {
					if !gets(d, fmt.Sprint("item", n)) {
						t.Errorf("item %d is not given", n)
					}
				}
			}) {
				judge.Error("the catalog has waited for the card")
			}
		})
	}
}

// Bug 1386.
func TestAnEditOfALayerParsesNothingAsItIsSigned(t *testing.T) {
	layer := func(lon int) string {
		return `{"type":"MultiPoint","coordinates":[` + strings.Repeat(fmt.Sprintf("[%d,53],", lon), 999) + `[10,54]]}`
	}
	d, earlier := deviceWith(t, &slowCard{}, layer(9)), []byte(layer(9))
	request := d.withPlaceOver(core.WriteRequest{Name: "item0", Body: []byte(layer(8)), KeepPlace: true})
	parsed := len(d.places.of)
	if allocations := testing.AllocsPerRun(100, func() { request.PlaceOver(item.Place{}, item.ByHand{}, earlier) }); allocations > 5 || len(d.places.of) != parsed {
		t.Errorf("it makes %v allocations, and has parsed %d bodies", allocations, len(d.places.of)-parsed)
	}
}
