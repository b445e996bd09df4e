package fake

import (
	"maps"
	"math"
	"slices"
)

// PowerLoss is the value that a disk panics with once CrashAfter's count is
// spent. Whoever recovers it drops the store and calls Crash.
type PowerLoss struct{}

// CrashAfter lets ops more operations that write or sync succeed. The one after
// panics with PowerLoss instead. A negative count, or Crash, calls that off.
func (d *Disk) CrashAfter(ops int) { d.opsLeft = ops }

func (d *Disk) spendOp() {
	if d.opsLeft == 0 {
		panic(PowerLoss{})
	}
	if d.opsLeft > 0 {
		d.opsLeft--
	}
}

// Crash cuts the power. Each unsynced change of name is kept or lost on its
// own, and each file's unsynced content is kept, lost, cut short or zeroed in part.
func (d *Disk) Crash() {
	d.saveSomeNames()
	d.files = d.durable
	for _, name := range d.names() {
		f := d.files[name]
		if f.dirty {
			f.synced = d.tear(f)
		}
		*f = file{now: f.synced, synced: f.synced}
		f.now.tail = slices.Clip(f.now.tail)
	}
	d.durable, d.opsLeft = maps.Clone(d.files), -1
}

func (d *Disk) saveSomeNames() {
	for _, change := range d.unsynced {
		if d.rand.IntN(2) == 0 {
			change.apply(d.durable)
		}
	}
	d.unsynced = nil
}

func (d *Disk) tear(f *file) content {
	written := f.onMedium()
	fate := d.rand.IntN(4)
	if fate == 0 {
		return written
	}
	if fate == 1 {
		return f.synced
	}
	data := written.bytes()
	safe := commonPrefix(f.synced.bytes(), data)
	if safe == len(data) {
		return written
	}
	cut := safe + d.rand.IntN(len(data)-safe)
	if fate == 2 {
		return contentOf(data[:cut])
	}
	data = slices.Clone(data)
	clear(data[cut:]) // the new length reached the medium, but not all the bytes
	return contentOf(data)
}

func commonPrefix(a, b []byte) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

// Synced returns a copy with only what no crash can take.
func (d *Disk) Synced() *Disk {
	synced := d.pool.NewDisk(0)
	for name, f := range d.durable {
		synced.files[name] = &file{now: f.synced.clipped(), synced: f.synced.clipped()}
	}
	return synced
}

// Wipe empties the disk. A snapshot stays.
func (d *Disk) Wipe() { d.replace(nil) }

// Snapshot copies the files aside.
func (d *Disk) Snapshot() { d.snapshot = durableCopy(d.files) }

// Rollback puts the last snapshot back, or an empty folder if there is none.
func (d *Disk) Rollback() { d.replace(d.snapshot) }

// Copy returns another disk with the files as a program now sees them, and without this one's faults.
func (d *Disk) Copy() *Disk {
	other := d.pool.NewDisk(0)
	other.replace(d.files)
	return other
}

func (d *Disk) replace(files map[string]*file) {
	d.files = durableCopy(files)
	d.durable, d.unsynced = maps.Clone(d.files), nil
}

func durableCopy(files map[string]*file) map[string]*file {
	copied := make(map[string]*file, len(files))
	for name, f := range files {
		c := f.now.clipped()
		copied[name] = &file{now: c, synced: c}
	}
	return copied
}

// SetFull makes writes fail part of the way with ENOSPC, or succeed again. Either ends a Fill.
func (d *Disk) SetFull(full bool) { d.full, d.capacity = full, 0 }

// FailSyncs makes syncs fail with EIO, or succeed again.
func (d *Disk) FailSyncs(fail bool) { d.failSyncs = fail }

// DropNames makes SyncDir fail with EIO, or succeed again. Each failure gives up on some of the
// changes of name that it was to save: they still show until the power goes, and no later sync saves them.
func (d *Disk) DropNames(drop bool) { d.dropNames = drop }

// Remount has the disk report that it has come back as another mount. It changes no file.
func (d *Disk) Remount() { d.remounts++ }

// Damage inverts one byte of a file, and reports whether there was one.
func (d *Disk) Damage(name string) bool { return d.DamagePart(name, 0, math.MaxInt) }

// DamagePart is Damage within so many bytes from an offset.
func (d *Disk) DamagePart(name string, at, size int) bool {
	if !d.rot(name, at, size) {
		return false
	}
	f := d.files[name]
	*f = file{now: f.synced, synced: f.synced}
	return true
}

// Rot is Damage on the medium alone. The file reads as before until Reread or a crash.
func (d *Disk) Rot(name string) bool { return d.rot(name, 0, math.MaxInt) }

func (d *Disk) rot(name string, at, size int) bool {
	f := d.files[name]
	if f == nil || f.now.size() <= at {
		return false
	}
	data := slices.Clone(f.now.bytes())
	data[at+d.rand.IntN(min(size, len(data)-at))] ^= 0xff
	*f = file{now: f.now, synced: contentOf(data)}
	return true
}

// Lose makes a file vanish for good, and reports whether there was one.
func (d *Disk) Lose(name string) bool {
	lost := d.files[name]
	delete(d.files, name)
	maps.DeleteFunc(d.durable, func(_ string, f *file) bool { return f == lost })
	d.unsynced = slices.DeleteFunc(d.unsynced, func(c nameChange) bool { return c.file == lost })
	return lost != nil
}
