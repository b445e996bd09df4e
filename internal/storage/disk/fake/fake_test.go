package fake

import (
	"bytes"
	"maps"
	"runtime"
	"slices"
	"sync"
	"testing"
)

// outcomes returns what a file can hold once steps have run and the power is cut.
func outcomes(name string, steps func(d *Disk)) []string {
	seen := map[string]bool{}
	for seed := range uint64(200) {
		d := NewPool().NewDisk(seed)
		d.WriteFile("log", []byte("ab"))
		d.Sync("log")
		d.SyncDir()
		steps(d)
		d.Crash()
		if data, err := d.ReadFile(name); err != nil {
			seen["missing"] = true
		} else {
			seen[string(bytes.ReplaceAll(data, []byte{0}, []byte("0")))] = true
		}
	}
	return slices.Sorted(maps.Keys(seen))
}

func TestACrashLosesExactlyWhatWasNotSynced(t *testing.T) {
	cd := []byte("cd")
	for name, c := range map[string]struct {
		file  string
		steps func(d *Disk)
		want  []string
	}{
		"append":        {"log", func(d *Disk) { d.Append("log", cd) }, []string{"ab", "ab00", "abc", "abc0", "abcd"}},
		"synced append": {"log", func(d *Disk) { d.Append("log", cd); d.Sync("log") }, []string{"abcd"}},
		"new file":      {"new", func(d *Disk) { d.WriteFile("new", cd); d.Sync("new") }, []string{"cd", "missing"}},
		"new name":      {"new", func(d *Disk) { d.WriteFile("new", cd); d.SyncDir() }, []string{"", "00", "c", "c0", "cd"}},
		"removal":       {"log", func(d *Disk) { d.Remove("log") }, []string{"ab", "missing"}},
		"replacement":   {"log", func(d *Disk) { d.WriteFile("new", cd); d.Sync("new"); d.Rename("new", "log") }, []string{"ab", "cd"}},
		"rollback":      {"log", func(d *Disk) { d.Snapshot(); d.Append("log", cd); d.Sync("log"); d.Rollback() }, []string{"ab"}},
		"wipe":          {"log", (*Disk).Wipe, []string{"missing"}},
		"loss":          {"log", func(d *Disk) { d.Lose("log") }, []string{"missing"}},
		"sync that lies after a failed one": {"log", func(d *Disk) {
			d.Append("log", cd)
			d.FailSyncs(true)
			d.Sync("log")
			d.FailSyncs(false)
			d.Sync("log")
		}, []string{"ab00"}},
	} {
		if got := outcomes(c.file, c.steps); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestDisksShareContentButNotDamage(t *testing.T) {
	const size = 10_000
	pool := NewPool()
	disks := make([]*Disk, 8)
	var wg sync.WaitGroup
	for n := range disks {
		disks[n] = pool.NewDisk(uint64(n))
		wg.Go(func() { disks[n].WriteFile("body", make([]byte, size)) })
	}
	wg.Wait()
	disks[0].Damage("body")
	damaged, _ := disks[0].ReadFile("body")
	one, _ := disks[1].ReadFile("body")
	two, _ := disks[2].ReadFile("body")
	if &one[0] != &two[0] || !bytes.Equal(one, make([]byte, size)) || bytes.Equal(damaged, one) || pool.Bytes() != size {
		t.Errorf("the pool holds %d bytes, or damage spread", pool.Bytes())
	}
	for _, d := range disks {
		d.Remove("body")
		d.SyncDir()
	}
	if runtime.GC(); pool.Bytes() != 0 {
		t.Errorf("the pool keeps %d bytes that no disk has", pool.Bytes())
	}
	runtime.KeepAlive(disks)
}
