package emu

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/testing/loopback"
)

// prepareDisks gives each device its port and its folder: as at time 0, or as
// the part left it if it is rejoining. The ports are new, since the old ones were anybody's meanwhile. The caller must call release, even on failure.
func (p *part) prepareDisks(ctx context.Context, w welcome) (release func(), err error) {
	m := marker{Run: w.Run, Devices: len(p.devices)}
	reserved := 0
	release = func() {
		for _, d := range p.devices[:reserved] {
			d.port.Release()
		}
	}
	for i, d := range p.devices {
		if d.port, err = loopback.Reserve(0); err != nil {
			return release, err
		}
		reserved = i + 1
	}
	if w.Rejoin && p.folder.earlier == m {
		return release, nil
	}
	if w.Rejoin {
		p.outbox.note("part %d has lost its data folders, so its devices come back wiped", p.Part)
	}
	p.say("filling %d data folders in %s", len(p.devices), p.folder.path)
	if err := p.folder.clear(); err != nil {
		return release, err
	}
	err = p.eachDevice(ctx, "filling data folders", max(diskWorkers, runtime.GOMAXPROCS(0)), func(d *device) error {
		if err := d.provision(w.Rejoin); err != nil {
			return fmt.Errorf("fill %s: %w", d.home(), err)
		}
		return nil
	})
	if err != nil {
		return release, err
	}
	// A part that loses power rejoins with whatever folders the mark vouches for.
	if err := syncFileSystem(p.folder.path); err != nil {
		return release, err
	}
	return release, p.folder.mark(m)
}

// unsynced leaves durability to one syncFileSystem, in place of two waits for the disk for each item.
type unsynced struct{ *disk.Dir }

func (unsynced) Sync(string) error { return nil }
func (unsynced) SyncDir() error    { return nil }

func syncFileSystem(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(unix.Syncfs(int(folder.Fd())), folder.Close())
}

func (d *device) provision(wiped bool) error {
	if err := os.Mkdir(d.home(), 0o700); err != nil {
		return err
	}
	if err := errors.Join(d.part.district.Identities[d.number].Save(d.identityFile()), emptyTree(d.data())); err != nil {
		return err
	}
	if wiped {
		d.record(record.Wipe, 0, 0)
		return nil
	}
	folder, err := disk.Open(d.data())
	if err != nil {
		return err
	}
	return errors.Join(d.part.district.Provision(d.number, unsynced{folder}), folder.Close())
}

// inspectDisks tells the hub which bodies really lie on the stopped devices' disks.
func (p *part) inspectDisks(ctx context.Context) error {
	p.say("reading what is on the disks")
	return p.eachDevice(ctx, "reading disks", runtime.GOMAXPROCS(0), func(d *device) error {
		folder, err := disk.Open(d.data())
		if err != nil {
			return err
		}
		defer folder.Close()
		bodies, err := p.district.Inspect(d.number, folder)
		if err != nil {
			p.outbox.fail(fmt.Errorf("read %s: %w", d.data(), err))
		}
		p.outbox.add(func(n *news) { n.Bodies = append(n.Bodies, bodies...) })
		return nil
	})
}
