// Package crewtest runs whole devices in one process, for the tests and examples of their clients.
// They have real disks, clocks and HTTP servers, and a perfect radio.
package crewtest

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api"
	"example.com/cairn/internal/device/node"
	"example.com/cairn/internal/device/outbox"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/loopback"
)

// Crew is the devices of one incident. Its methods panic if the machine fails them.
type Crew struct {
	incident *identity.Incident
	folder   string

	mu      sync.Mutex
	devices []*Device
}

// Device is one of them.
type Device struct {
	URL, IdentityFile, DataDir string
	Access                     api.Access    // for its next start
	BudgetBytes                int64         // likewise
	Skew                       time.Duration // likewise, of its wall clock

	crew     *Crew
	identity *identity.Identity
	port     loopback.Port
	node     *node.Device
	stop     func() error

	radio       *perfectRadio // guarded by crew.mu, as is the rest
	island      int
	leaving     *int // for this island
	east, north float64
	noFix       bool
}

// New makes an incident.
func New() *Crew {
	return &Crew{incident: must(identity.NewIncident("flood", rand.Reader)), folder: must(os.MkdirTemp("", "cairn-crew-"))}
}

// Close stops the devices and removes their files.
func (c *Crew) Close() {
	for _, d := range c.devices {
		d.Stop()
		d.port.Release()
	}
	check(os.RemoveAll(c.folder))
}

// Add enrols and starts a device. It hears the others of its island.
func (c *Crew) Add(name string, island int) *Device {
	d := &Device{
		IdentityFile: filepath.Join(c.folder, name+".id"), DataDir: filepath.Join(c.folder, name), BudgetBytes: core.DefaultBudgetBytes,
		crew: c, identity: must(c.incident.Enroll(name, rand.Reader)), port: must(loopback.Reserve(0)), island: island,
	}
	d.URL = "http://" + d.port.Address()
	check(d.identity.Save(d.IdentityFile))
	c.mu.Lock()
	c.devices = append(c.devices, d)
	c.mu.Unlock()
	d.Start()
	return d
}

// MoveTo takes the device to another island.
func (d *Device) MoveTo(island int) {
	d.crew.mu.Lock()
	defer d.crew.mu.Unlock()
	d.island = island
}

// Start runs a stopped device again, at the same URL.
func (d *Device) Start() {
	device := must(node.Open(node.Config{
		Identity: d.identity, DataDir: d.DataDir, BudgetBytes: d.BudgetBytes, BitsPerSecond: core.DefaultBitsPerSecond, Skew: d.Skew,
	}))
	folder := must(disk.Open(filepath.Join(d.DataDir, outbox.Folder)))
	queued, listener := must(outbox.Open(folder)), d.listen()
	queued.Resume(device)
	device.FollowOutbox(queued)
	d.node = device
	air, server := d.newRadio(), api.New(device, queued, d.Access)

	ctx, cancel := context.WithCancel(context.Background())
	var workers errgroup.Group
	workers.Go(func() error { return device.Run(ctx, air) })
	workers.Go(func() error { return server.Serve(ctx, listener) })
	workers.Go(func() error { server.RescueWords(ctx); return nil })
	workers.Go(func() error { queued.Drain(ctx, device); return nil })
	d.stop = sync.OnceValue(func() error {
		cancel()
		defer listener.Close() // a server that is stopped before it has begun does that only later
		return errors.Join(workers.Wait(), folder.Close(), device.Close())
	})
}

// listen outwaits a program that a test is starting, which shares the last run's socket until it has been loaded.
func (d *Device) listen() net.Listener {
	for giveUp := time.Now().Add(patience); ; time.Sleep(10 * time.Millisecond) {
		listener, err := api.Listen(d.port.Address(), d.Access)
		if !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(giveUp) {
			return must(listener, err)
		}
	}
}

// Stop switches the device off.
func (d *Device) Stop() { check(d.stop()) }

// Learn gives a stopped device the news of a version without its bytes, as a passer-by might.
func (d *Device) Learn(owner, name string, version uint64, bytes int) {
	d.LearnAll(store.Listing{Owner: owner, Name: name, Version: item.Version(version), Size: bytes})
}

// LearnAll is Learn for many versions, which count as saved just now.
func (d *Device) LearnAll(listings ...store.Listing) {
	folder := must(disk.Open(d.DataDir))
	catalog := must(store.Open(folder, d.identity, time.Now(), 0))
	for _, listing := range listings {
		listing.SavedAt = catalog.Epoch()
		must(catalog.Learn(listing))
	}
	check(errors.Join(catalog.Close(), folder.Close()))
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
