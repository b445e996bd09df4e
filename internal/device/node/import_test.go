package node

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/radio"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/archive"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/disk/fake"
)

// shakyCard notes what is synced. It can fail syncs, or reads of bodies, and holds up syncs while it is locked.
type shakyCard struct {
	disk.FS
	sync.RWMutex
	synced               sync.Map
	failSyncs, failReads atomic.Bool
}

func (c *shakyCard) view(folder disk.FS) disk.FS {
	c.FS = folder
	return c
}

func (c *shakyCard) SyncEach(names []string) error { return fake.Each(names, c.Sync) }

func (c *shakyCard) Sync(name string) error {
	c.RLock()
	defer c.RUnlock()
	if c.failSyncs.Load() {
		return syscall.EIO
	}
	c.synced.Store(name, true)
	return c.FS.Sync(name)
}

func (c *shakyCard) ReadFile(name string) ([]byte, error) {
	if c.failReads.Load() && strings.Contains(name, "_") {
		return nil, syscall.EIO
	}
	return c.FS.ReadFile(name)
}

func (c *shakyCard) Reread(name string) ([]byte, error) { return c.ReadFile(name) }

func enrollTwo() (incident *identity.Incident, ada, bo *identity.Identity) {
	incident = must(identity.NewIncident("flood", rand.Reader))
	return incident, must(incident.Enroll("ada", rand.Reader)), must(incident.Enroll("bo", rand.Reader))
}

// runOn runs a device on a card until the test ends.
func runOn(t *testing.T, card *shakyCard, id *identity.Identity, dir string) *Device {
	d := must(open(Config{Identity: id, DataDir: dir, BudgetBytes: core.DefaultBudgetBytes}, "", card.view))
	ctx, stop := context.WithCancel(context.Background())
	air, ended := played{make(chan *radio.Input), make(chan struct{})}, make(chan error)
	go func() { ended <- d.Run(ctx, air) }()
	air.play(radio.Input{At: radio.Uptime()})
	t.Cleanup(func() {
		stop()
		_ = errors.Join(<-ended, d.Close()) // the card may still be failing
	})
	return d
}

func importOne(d *Device, s *item.Sealed) schema.Imported {
	var file bytes.Buffer
	must(0, archive.Repack(&file, d.Identity().IncidentID, func(yield func(archive.Entry, *item.Sealed) bool) { yield(archive.Entry{}, s) }))
	return must(archive.Import(&file, d))
}

func TestAnImportCountsOnlyWhatIsSynced(t *testing.T) {
	_, ada, bo := enrollTwo()
	for _, s := range []*item.Sealed{ada.Seal(item.Commit{Name: "map", Version: 5}, []byte("streets")), ada.Seal(item.Commit{Name: "road", Version: 5, Deleted: true}, nil)} {
		card, dir := &shakyCard{}, t.TempDir()
		d := runOn(t, card, bo, dir)
		card.failSyncs.Store(true)
		for try := range 2 {
			if got := importOne(d, s); got.Refused != 1 {
				t.Errorf("try %d at %s on a failing card: %+v", try, s.Name, got)
			}
		}
		card.failSyncs.Store(false)
		eventually(t, "it is imported", func() bool { return importOne(d, s).Refused == 0 })
		for _, path := range must(filepath.Glob(filepath.Join(dir, "*.copy"))) {
			if _, synced := card.synced.Load(filepath.Base(path)); !synced {
				t.Errorf("%s is not synced", path)
			}
		}
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for end := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("never: %s", what)
		}
	}
}

func TestARevocationIsAnsweredOnAStalledCard(t *testing.T) {
	t.Parallel()
	incident, _, bo := enrollTwo()
	card := &shakyCard{}
	d := runOn(t, card, bo, t.TempDir())
	card.Lock()
	defer card.Unlock()
	answer := make(chan error, 1)
	go func() {
		_, err := d.Revoke(must(incident.Revoke("ada")))
		answer <- err
	}()
	select {
	case err := <-answer:
		if !errors.Is(err, ErrDiskStalled) {
			t.Error(err)
		}
	case <-time.After(6 * diskPatience):
		t.Error("there is no answer")
	}
}

func TestBodiesThatAStartCouldNotNameAreMissedAndThenRegained(t *testing.T) {
	t.Parallel()
	_, ada, _ := enrollTwo()
	card, dir := &shakyCard{}, t.TempDir()
	d := must(OpenStopped(ada, dir))
	must(d.Import(ada.Seal(item.Commit{Name: "note", Version: 5}, []byte("text")).Bytes, 0))
	must(0, errors.Join(d.Close(), os.Remove(filepath.Join(dir, "log"))))
	card.failReads.Store(true)
	d = runOn(t, card, ada, dir)
	export := func() archive.Contents {
		var file bytes.Buffer
		must(0, archive.Export(&file, d, archive.Order{}))
		return must(archive.Read(&file))
	}
	if got := export(); got.Gaps[0].Unread != 1 {
		t.Errorf("the export says %+v", got)
	}
	if left := d.Handover(nil).Left; left != 1 {
		t.Errorf("a handover has %d left", left)
	}
	card.failReads.Store(false)
	eventually(t, "the note is exported", func() bool { got := export(); return got.Versions == 1 && got.Gaps[0].Unread == 0 })
}
