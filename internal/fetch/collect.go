package fetch

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/transfer"
	"example.com/cairn/internal/wire"
)

const (
	// collectRetry is how long a write's second device waits for pieces before it asks again.
	collectRetry = 250 * time.Millisecond
	// calmCollectRetry is the same for a backup.
	calmCollectRetry = time.Second
	// It waits longer each time, up to this.
	slowestCollectRetry = 3 * time.Second
	maxCollections      = 64
)

// collection is the pull of a version that is on its way to this device as its backup.
type collection struct {
	transfer.Ref
	from    item.DeviceID
	purpose transfer.Purpose
	due     time.Duration
	began   time.Duration // of the present wait for pieces
}

// Collect pulls a version, which the catalog may not know yet, from one neighbour until it arrives or is abandoned.
func (f *Fetcher) Collect(now time.Duration, ref transfer.Ref, from item.DeviceID, urgent bool) {
	purpose := transfer.ForBackup
	if urgent {
		purpose = transfer.ForWrite
	}
	if c := f.collection(ref); c != nil {
		c.from, c.purpose = from, purpose
	} else if f.Abandon(ref.Key); len(f.collections) < maxCollections {
		f.collections = append(f.collections, &collection{ref, from, purpose, now, now})
	}
}

// Abandon ends Collect.
func (f *Fetcher) Abandon(key item.Key) {
	f.collections = slices.DeleteFunc(f.collections, func(c *collection) bool { return c.Key == key })
}

// Collecting reports whether Collect is pulling this version.
func (f *Fetcher) Collecting(ref transfer.Ref) bool { return f.collection(ref) != nil }

func (f *Fetcher) collection(ref transfer.Ref) *collection {
	for _, c := range f.collections {
		if c.Ref == ref {
			return c
		}
	}
	return nil
}

func (f *Fetcher) stepCollections(now time.Duration) time.Duration {
	due := wire.Never
	for _, c := range f.collections {
		retry := collectRetry
		if c.purpose == transfer.ForBackup {
			retry = calmCollectRetry
		}
		if progress, ok := f.Transfers.Progress(c.Ref); now >= c.due && ok && now < progress.At+collectRetry {
			c.due, c.began = progress.At+collectRetry, progress.At
		} else if now >= c.due {
			p := pull{Request: transfer.Request{Ref: c.Ref, Purpose: c.purpose, Reads: vitalReads}, to: c.from}
			if i, ok := f.Store.Find(c.Key); ok {
				p.Base = f.base(i, c.Version)
			}
			f.sendPull(now, p)
			pause := min(max(retry, (now-c.began)/2), slowestCollectRetry)
			if c.due = now + pause; pause >= calmCollectRetry {
				c.due = f.collectBeat.After(now, pause, f.Rand)
			}
		}
		due = min(due, c.due)
	}
	return due
}
