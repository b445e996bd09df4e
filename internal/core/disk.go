package core

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/store"
)

// diskWait is how long even a read with no wait of its own waits for the disk to make a version safe to serve.
const diskWait = time.Second

// DiskWork is writes and syncs that a driver runs away from the node.
type DiskWork = store.Batch

// undo takes back a change whose flush fails.
type undo struct {
	ticket   store.Ticket
	takeBack func()
}

// diskHold is what a read keeps while it waits for the disk.
type diskHold struct {
	ticket  store.Ticket
	since   time.Duration
	passing *item.Sealed // which may not be stored by then
}

// DriveDisk says whether all writing is left to the driver, who after every Step asks NextDiskWork,
// runs that, and reports back with DiskDone. Otherwise, as after Start, each call waits for the disk.
func (n *Node) DriveDisk(driven bool) { n.store.Drive(driven) }

// NextDiskWork returns nil if there is none, or the last is not done.
func (n *Node) NextDiskWork() *DiskWork { return n.store.Work() }

// WriteOut adds to the disk work the copies that are only in memory, as Close does.
func (n *Node) WriteOut() { n.store.WriteOut() }

// DiskDone takes back work that has been run, and reports whether the node must be stepped.
func (n *Node) DiskDone(clock Clock, work *DiskWork) (step bool) {
	n.at(clock)
	if !n.store.Finish(work) {
		return false
	}
	for _, u := range slices.Backward(n.undos) {
		if _, err := n.store.Flushed(u.ticket); err != nil {
			u.takeBack()
		}
	}
	n.undos = slices.DeleteFunc(n.undos, func(u undo) bool { return n.flushEnded(u.ticket) })
	worthRetry := n.evictForLog()
	for _, w := range n.reads.list {
		if w.disk.ticket != 0 && n.flushEnded(w.disk.ticket) {
			if n.stir(w.key); worthRetry {
				w.disk.ticket = n.store.Flush()
			}
		}
	}
	return true
}

// evictForLog frees what the log lacks, since no new version is served until that has it, and reports whether it evicted.
// It frees those bytes only once, or a program that takes all free room would strip the device of its copies.
func (n *Node) evictForLog() bool {
	lacks, before := n.store.LogLacks(), n.store.UsedBytes()
	if lacks == 0 {
		n.freedForLog = 0
	}
	evicted := n.evictCopies(lacks - n.freedForLog)
	n.freedForLog += before - n.store.UsedBytes()
	return evicted
}

// evictCopies frees so many bytes of the lowest copies that nobody keeps, and reports whether there were any.
func (n *Node) evictCopies(bytes int64) bool {
	n.settleChunks()
	before := n.store.UsedBytes()
	if bytes > 0 {
		n.cache.MakeRoom(n.view.BudgetBytes-before+bytes, -1)
	}
	return n.store.UsedBytes() < before
}

func (n *Node) flushEnded(t store.Ticket) bool {
	done, _ := n.store.Flushed(t)
	return done
}

// Flush asks for every change so far to be made durable. The function says how far that has come.
func (n *Node) Flush() (ended func() (bool, error)) {
	t := n.store.Flush()
	return func() (bool, error) { return n.store.Flushed(t) }
}

// flushOrUndo calls takeBack if the disk refuses the changes so far. It returns the error if that is known at once.
func (n *Node) flushOrUndo(takeBack func()) error {
	t := n.store.Flush()
	done, err := n.store.Flushed(t)
	if !done {
		n.undos = append(n.undos, undo{t, takeBack})
	} else if err != nil {
		takeBack()
	}
	return err
}

// Written reports whether the disk is done with an item's bodies, and its error if it has not kept that version.
func (n *Node) Written(key item.Key, version item.Version) (bool, error) {
	i, known := n.store.Find(key)
	if !known {
		return true, nil
	}
	if e := n.store.Entry(i); e.Version != version || e.Deleted || n.holdsCurrent(i) {
		return !n.store.Writing(i), nil
	}
	return true, n.store.Failure()
}

// passingFor returns the body that a read may be given without its being held, if there is one.
func (n *Node) passingFor(w *waiter, i store.Index, s *item.Sealed) *item.Sealed {
	if s == nil {
		s = w.disk.passing
	}
	if s == nil || s.Version != n.store.Entry(i).Version || w.Wait == 0 { // which asks only what this device holds
		return nil
	}
	// Older bytes must not be served after these have been.
	n.keeper.MakeWayForRead(i, s)
	if held, holds := n.store.Held(i); holds && held.Version < s.Version {
		if held.Role != store.Copy {
			return nil
		}
		_ = n.store.Remove(i, held.Version) // it is gone even so, and the read waits until that is durable
	}
	return s
}

// heldByDisk reports whether a crash could still take the item back below what
// the read is to get. If so the read is set to wait, or is refused.
func (n *Node) heldByDisk(w *waiter, i store.Index, passing *item.Sealed) bool {
	_, failure := n.store.Flushed(w.disk.ticket)
	t := n.store.BeforeServing(i)
	if t == 0 {
		return false
	}
	if w.disk.ticket == 0 {
		w.disk.since = n.now
	}
	w.disk.ticket, w.disk.passing, w.due = t, passing, max(w.deadline, w.deadline-w.Wait+diskWait)
	switch trouble := n.store.Trouble(); {
	case failure == nil && !n.flushEnded(t) && n.now < w.due:
	case trouble == "" && w.disk.since > w.deadline-w.Wait && n.now < w.disk.since+diskWait:
		n.refuse(w, ChannelBusy) // the radio took the time
	default:
		n.refuseForDisk(w, "This device has the version, but must note that on its disk before it serves it. "+cmp.Or(trouble, "The disk is slow."))
	}
	return true
}

// readerFor lets the node go on while a slow card reads. Once a read's time is up it waits for the card, rather than be refused.
func (n *Node) readerFor(w *waiter) func(store.Index, item.Version) (*item.Sealed, error) {
	if n.now < max(w.deadline, w.deadline-w.Wait+diskWait) {
		return n.store.GetSoon
	}
	return n.store.Get
}

// awaitReadable has a read try again for a body that is held, but that the disk does not give just now.
func (n *Node) awaitReadable(w *waiter, err error) {
	if errors.Is(err, disk.ErrSlow) {
		w.due = n.now + time.Millisecond
	} else if w.due = min(n.now+outlookPoll, w.deadline); n.now >= w.deadline {
		n.refuseForDisk(w, fmt.Sprintf("This device has the version, but cannot read it now: %v.", err))
	}
}

func (n *Node) refuseForDisk(w *waiter, detail string) {
	n.count("reads_refused_for_disk", 1)
	n.refuse(w, CatchingUp)
	n.output.Reads[len(n.output.Reads)-1].Detail = detail
}

// outlivesCrash reports whether no crash can take a version from this device. Another's version
// that is pending here counts, since every start pins it again; an own one must be placed anew.
func (n *Node) outlivesCrash(i store.Index, version item.Version) bool {
	b, _ := n.store.OnDisk(i, version)
	return b.Role == store.Pinned || b.Role == store.Pending && n.store.Entry(i).OwnerID != n.self
}

// asOnDisk has a holding say "pinned" exactly while it outlivesCrash, and its chunks do.
func (n *Node) asOnDisk(i store.Index, was, is Holding) Holding {
	e := n.store.Entry(i)
	if is.Pinned && !(n.outlivesCrash(i, is.Version) && n.chunks.SyncedBody(store.Body{Index: i, Version: is.Version})) {
		is.Pinned, n.holdings.unwritten = false, append(n.holdings.unwritten, i)
	}
	if was.Pinned && is.Version <= was.Version && n.outlivesCrash(i, was.Version) && n.isPending(i, was.Version) { // the disk refused its new role
		if is = was; e.Version > is.Version {
			is.State = Retired
		}
	}
	return is
}

func (n *Node) isPending(i store.Index, version item.Version) bool {
	b, _ := n.store.Body(i, version)
	return b.Role == store.Pending
}
