package node

import (
	"context"
	"crypto/rand"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/radio"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
)

// stallingCard holds up the reads of bodies while it is locked.
type stallingCard struct {
	disk.FS
	sync.RWMutex
}

func (c *stallingCard) ReadFile(name string) ([]byte, error) {
	if strings.Contains(name, "_") {
		c.RLock()
		defer c.RUnlock()
	}
	return c.FS.ReadFile(name)
}

func TestACardThatStallsOnReadsHoldsUpOnlyThoseReads(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	incident, err := identity.NewIncident("flood", rand.Reader)
	must(err)
	id, err := incident.Enroll("ada", rand.Reader)
	must(err)
	card, config := &stallingCard{}, Config{Identity: id, DataDir: t.TempDir(), BudgetBytes: core.DefaultBudgetBytes, BitsPerSecond: core.DefaultBitsPerSecond}
	d, err := open(config, "", func(folder disk.FS) disk.FS { card.FS = folder; return card })
	must(err)
	_, err = d.Import(id.Seal(item.Commit{Name: "note", Version: 1}, []byte("text")).Bytes, 0)
	must(err)
	ctx, stop := context.WithCancel(t.Context())
	air, ended := played{make(chan *radio.Input), make(chan struct{})}, make(chan error)
	go func() { ended <- d.Run(ctx, air) }()
	defer func() { stop(); must(errors.Join(<-ended, d.Close())) }()
	air.play(radio.Input{At: radio.Uptime()})
	readUntil := func(what string, suits func(core.ReadResult) bool) {
		t.Helper()
		for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
			answer := make(chan core.ReadResult, 1)
			go func() {
				result, _ := d.Read(ctx, core.ReadRequest{Owner: "ada", Name: "note", HasFloor: true})
				answer <- result
			}()
			select {
			case result := <-answer:
				if suits(result) {
					return
				}
			case <-time.After(30 * time.Second):
				t.Error("the node hangs")
				return
			}
		}
		t.Errorf("no read %s", what)
	}
	served := func(r core.ReadResult) bool { return r.Sealed != nil }
	readUntil("is served", served)
	card.Lock()
	readUntil("names the stall", func(r core.ReadResult) bool { return strings.Contains(r.Detail, "stalled on reads") })
	card.Unlock()
	readUntil("is served after the stall", served)
}
