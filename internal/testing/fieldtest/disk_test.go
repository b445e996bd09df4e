package fieldtest

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/store"
)

// pair starts ada and bob in each other's reach. insertCard, if set, gives ada a file system of her own first.
func pair(t testing.TB, insertCard func(*device), programs ...string) (ada, bob *device) {
	f := newField(t, programs...)
	f.connect(0, [2]string{"ada", "bob"})
	if ada = f.enroll("ada", "flood"); insertCard != nil {
		insertCard(ada)
	}
	ada.startNode()
	return ada, f.addDevice("bob", "flood")
}

func (d *device) dataFolder() string { return d.path(d.name + ".data") }

func (d *device) mount(args ...string) {
	d.check(os.Mkdir(d.dataFolder(), 0o700))
	d.run(slices.Concat([]string{"mount"}, args, []string{d.dataFolder()})...)
	d.Cleanup(func() { d.run("umount", "--lazy", d.dataFolder()) })
}

func ext4Card(d *device) {
	image := d.path(d.name + ".img")
	d.run("mkfs.ext4", "-q", "-m", "0", image, "32M")
	d.mount("-o", "loop", image)
}

func smallCard(d *device) { d.mount("-t", "tmpfs", "-o", "size=4M,nr_inodes=100", "tmpfs") }

// tamperWithSyncs applies one of strace's injections to every sync of the running node, until the result is called.
func (d *device) tamperWithSyncs(injection string) (stop func()) {
	pid := strconv.Itoa(d.node.Process.Pid)
	tracer := d.start("strace", "-f", "-p", pid, "-o", os.DevNull, "-e", "trace=fsync", "-e", "inject=fsync:"+injection)
	d.eventually("strace has attached", func() bool {
		status, err := os.ReadFile("/proc/" + pid + "/status")
		return err == nil && !strings.Contains(string(status), "TracerPid:\t0\n")
	})
	return func() { d.check(tracer.Process.Signal(syscall.SIGTERM)) }
}

// killNode leaves the folder as a crash does.
func (d *device) killNode() {
	killed := d.node
	d.node = nil
	d.check(killed.Process.Kill())
	_ = killed.Wait() // which reports the signal
}

func (d *device) blames(cause string) bool {
	return slices.ContainsFunc(d.status().Risks, func(risk string) bool { return strings.Contains(risk, cause) })
}

func (d *device) readsAtOnce(item, body string) {
	d.Helper()
	if status, answer := d.call("GET", "/v1/items/"+item+"?min=0&wait=0", ""); status != http.StatusOK || answer != body {
		d.Errorf("%s reads %s: %d %s", d.name, item, status, answer)
	}
}

func (d *device) cannotSave(name, body string) {
	d.Helper()
	if status, answer := d.call("PUT", "/v1/items/me/"+name, body); status < 500 {
		d.Errorf("%s writes %s: %d %s", d.name, name, status, answer)
	}
}

func (d *device) savesAtOnce(names []string) {
	var writers sync.WaitGroup
	for _, name := range names {
		writers.Go(func() {
			if status, answer := d.call("PUT", "/v1/items/me/"+name+"?wait=60s", name); status != http.StatusCreated {
				d.Errorf("%s writes %s: %d %s", d.name, name, status, answer)
			}
		})
	}
	writers.Wait()
}

func numbered(prefix string, count int) (names []string) {
	for n := range count {
		names = append(names, fmt.Sprint(prefix, n))
	}
	return names
}

func TestAStalledCardDelaysOnlyWhatNeedsIt(t *testing.T) {
	t.Parallel()
	ada, bob := pair(t, ext4Card, "mkfs.ext4", "fsfreeze")
	bob.saves("held", "before")
	ada.reads("bob/held", "before")

	ada.run("fsfreeze", "--freeze", ada.dataFolder())
	thaw := sync.OnceFunc(func() { ada.run("fsfreeze", "--unfreeze", ada.dataFolder()) })
	defer thaw()
	var queuing sync.WaitGroup
	queuing.Go(func() { ada.call("PUT", "/v1/items/me/queued?queue=ok", "waited") })
	bob.cannotSave("unbacked", "ada cannot hold this")
	ada.eventually("status names the stall", func() bool { return ada.blames("The disk has stalled") })
	ada.readsAtOnce("bob/held", "before")

	thaw()
	queuing.Wait()
	bob.saves("held", "after")
	ada.reads("bob/held", "after")
	bob.reads("ada/queued", "waited")
	if ada.blames("The disk") {
		t.Errorf("after the stall: %q", ada.status().Risks)
	}
}

func TestWhatASlowCardHasSavedOutlivesItsOwner(t *testing.T) {
	t.Parallel()
	ada, bob := pair(t, nil, "strace")
	bob.saves("hello", "x")
	ada.tamperWithSyncs("delay_enter=100ms")
	notes := numbered("note", 16)
	bob.savesAtOnce(notes)
	ada.killNode()
	bob.killNode()
	bob.check(os.RemoveAll(bob.dataFolder()))
	ada.startNode()
	bob.startNode()
	for _, name := range notes {
		ada.reads("bob/"+name, name)
	}
}

func TestFailingSyncsAreNamedAndSaveNothing(t *testing.T) {
	t.Parallel()
	ada, bob := pair(t, nil, "strace")
	ada.saves("held", "before")
	ada.reads("ada/held", "before")
	mend := ada.tamperWithSyncs("error=EIO")
	bob.cannotSave("unbacked", "x")
	ada.eventually("status names the failure", func() bool { return ada.blames("The disk is failing") && ada.blames("input/output error") })
	ada.readsAtOnce("ada/held", "before")
	mend()
	bob.saves("backed", "x")
	ada.eventually("the failure is forgotten", func() bool { return !ada.blames("The disk") })
}

func TestAFullCardIsNamedUntilItHasRoom(t *testing.T) {
	t.Parallel()
	for cause, fill := range map[string]string{
		"no space left on device": "cat /dev/zero > junk",
		"no inodes left":          "for n in $(seq 100); do touch junk$n; done",
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			ada, _ := pair(t, smallCard)
			ada.saves("held", "before")
			ada.reads("ada/held", "before")
			ada.run("sh", "-c", `cd "$0"; `+fill+"; true", ada.dataFolder())
			ada.cannotSave("large", randomBody(100_000))
			ada.eventually("status names the cause", func() bool { return ada.blames("The disk is full") && ada.blames(cause) })
			ada.readsAtOnce("ada/held", "before")
			ada.run("find", ada.dataFolder(), "-name", "junk*", "-delete")
			ada.eventually("status sees the room unasked", func() bool { return !ada.blames("The disk") })
			ada.saves("large", randomBody(100_000))
		})
	}
}

func TestAReadOnlyCardIsExportedAndServed(t *testing.T) {
	t.Parallel()
	ada, bob := pair(t, ext4Card, "mkfs.ext4")
	ada.saves("own", "first")
	ada.saves("own", "second")
	bob.saves("backup", "third")
	ada.reads("bob/backup", "third")
	ada.killNode()
	ada.run("mount", "-o", "remount,ro", ada.dataFolder())

	if said := ada.run(ada.path("cairn"), "export", ada.path("all.cairn"), "--identity", ada.path("ada.id"), "--data", ada.dataFolder()); !strings.Contains(said, "2 versions") {
		t.Error(said)
	}
	ada.startNode()
	ada.reads("ada/own", "second")
	ada.reads("bob/backup", "third")
	ada.cannotSave("more", "x")
	if !ada.blames("The disk is read-only") {
		t.Errorf("the risks are %q", ada.status().Risks)
	}

	bob.killNode()
	bob.connect(0, [2]string{"ada", "cyd"})
	bob.addDevice("cyd", "flood").reads("ada/own", "second")
}

func TestAFullCatalogIsNamed(t *testing.T) {
	t.Parallel()
	ada, _ := pair(t, func(d *device) {
		listings := make([]store.Listing, store.MaxOwners)
		for n := range listings {
			listings[n] = store.Listing{Owner: fmt.Sprint("owner", n), Name: "x"}
		}
		catalog, err := store.NewTemplate(listings)
		d.check(err)
		self, err := identity.Load(d.path(d.name + ".id"))
		d.check(err)
		folder, err := disk.Open(d.dataFolder())
		d.check(err)
		defer folder.Close()
		_, err = catalog.Open(folder, self, time.Now(), 1)
		d.check(err)
	})
	ada.eventually("status names the catalog", func() bool {
		ada.cannotSave("more", "x")
		return ada.blames("the catalog is full")
	})
}

// BenchmarkSlowCard reads items that a device holds, 200 times a second, while
// each of its syncs takes 100 ms and it backs up bursts of 16 notes.
func BenchmarkSlowCard(b *testing.B) {
	f := newField(b, "strace")
	f.connect(0, [2]string{"ada", "bob"})
	ada := f.enroll("ada", "flood")
	held, _ := ada.fill()
	// Unlike an attached tracer, this one stops the node at no other system call.
	ada.startNode("strace", "-D", "-f", "--seccomp-bpf", "-o", os.DevNull, "-e", "trace=fsync", "-e", "inject=fsync:delay_enter=100ms")
	bob := f.addDevice("bob", "flood")
	bob.saves("hello", "x")

	const readFor = 30 * time.Second
	var reads, bursts []time.Duration
	var reader sync.WaitGroup
	reader.Go(func() {
		ada.readEach(held, readFor, 5*time.Millisecond, func(took time.Duration) { reads = append(reads, took) })
	})
	for end := time.Now().Add(readFor); time.Now().Before(end); {
		began := time.Now()
		bob.savesAtOnce(numbered(fmt.Sprint("burst", len(bursts), "/"), 16))
		bursts = append(bursts, time.Since(began))
		time.Sleep(time.Second)
	}
	reader.Wait()
	slices.Sort(reads)
	slices.Sort(bursts)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(reads[len(reads)*99/100].Seconds()*1000, "read-p99-ms")
	b.ReportMetric(reads[len(reads)-1].Seconds()*1000, "read-max-ms")
	b.ReportMetric(bursts[len(bursts)/2].Seconds(), "burst-s")
}
