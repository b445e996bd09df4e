package outbox

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/testing/noise"
)

// card is a folder on a small disk that also has copies, and that fails as a test says.
type card struct {
	disk.FS
	free, copies                   int
	stall                          chan struct{}
	readOnly, unreadable, lastSync bool
}

func ownerWithCard(t *testing.T, free, copies int) (*owner, *card) {
	d := newOwner(t)
	c := &card{FS: d.files, free: free, copies: copies}
	d.card = c
	d.restart()
	return d, c
}

func (c *card) Space() disk.Space { return disk.Space{Bytes: int64(c.free), Files: disk.Unlimited} }

func (c *card) ReadFile(name string) ([]byte, error) {
	if c.unreadable {
		return nil, syscall.EIO
	}
	return c.FS.ReadFile(name)
}

func (c *card) WriteFile(name string, data []byte) error {
	if c.stall != nil {
		<-c.stall
	}
	if c.readOnly {
		return syscall.EROFS
	}
	if len(data) > c.free {
		return syscall.ENOSPC
	}
	c.free -= len(data)
	return c.FS.WriteFile(name, data)
}

func (c *card) SyncDir() error {
	if c.lastSync {
		c.readOnly = true
		return syscall.EIO
	}
	return c.FS.SyncDir()
}

func (c *card) Remove(name string) error {
	if c.readOnly {
		return syscall.EROFS
	}
	return c.FS.Remove(name)
}

func (c *card) evict(bytes int) bool {
	bytes = min(bytes, c.copies)
	c.free, c.copies = c.free+bytes, c.copies-bytes
	return bytes > 0
}

func TestQueuedWritesTakeTheRoomOfCopiesButNotThatForSavingThem(t *testing.T) {
	const photoBytes = 200_000
	d, c := ownerWithCard(t, 100_000, 3_000_000)
	var err error
	for n := 'a'; err == nil; n++ {
		photo := note(string(n))
		photo.Body = noise.Bytes(photoBytes)
		_, _, err = d.Write(t.Context(), photo)
	}
	if !disk.IsFull(err) || c.copies > 0 || c.free < photoBytes || c.free > 3*photoBytes {
		t.Errorf("after %d photos, with %d bytes of copies and %d free: %v", len(d.List()), c.copies, c.free, err)
	}
}

func TestAFullOutboxOrDiskRefusesAndKeepsTheRest(t *testing.T) {
	d := newOwner(t)
	for _, fault := range []func(bool){d.files.SetFull, d.files.FailSyncs} {
		fault(true)
		if _, _, err := d.Write(t.Context(), note("lost")); err == nil {
			t.Error("a failing disk queued a write")
		}
		fault(false)
	}
	d.queues(note("kept"))
	d.ends(texts{"kept"})
	for i := range MaxWrites + 1 {
		if _, _, err := d.Write(t.Context(), note(fmt.Sprint(i))); errors.Is(err, ErrFull) != (i == MaxWrites) {
			t.Fatalf("write %d: %v", i, err)
		}
	}
	if d.restart(); len(d.List()) != MaxWrites || d.List()[0].Write.Name != "0" {
		t.Errorf("it has %d writes", len(d.List()))
	}
}

// losingPower runs until the disk of the outbox loses its power, and then restarts.
func (d *owner) losingPower(afterOps int, run func()) {
	defer d.restart()
	defer func() {
		if cause := recover(); cause != nil && cause != (fake.PowerLoss{}) {
			panic(cause)
		}
	}()
	d.files.CrashAfter(afterOps)
	run()
}

// newSeededOwner has an outbox whose disk keeps other unsynced changes for each seed.
func newSeededOwner(t *testing.T, seed int) *owner {
	d := newOwner(t)
	d.files = fake.NewPool().NewDisk(uint64(seed))
	d.card = d.files
	d.restart()
	return d
}

func TestPowerLossKeepsEveryAcceptedWriteWhole(t *testing.T) {
	for seed := range 200 {
		d := newSeededOwner(t, seed)
		var accepted []string
		d.losingPower(seed%13, func() {
			for _, name := range []string{"a", "b", "c"} {
				d.queues(note(name))
				accepted = append(accepted, name)
			}
		})
		if left := d.keys(false); len(left) < len(accepted) || !slices.Equal(left[:len(accepted)], accepted) || d.Count().Refused > 0 {
			t.Fatalf("seed %d: accepted %v, found %+v", seed, accepted, d.List())
		}
	}
}

func TestPowerLossNeverLeavesADeletedWriteToBeSavedFirst(t *testing.T) {
	for seed := range 60 {
		d := newSeededOwner(t, seed)
		d.queues(edit("wrong"))
		d.losingPower(seed%8, func() { d.queues(deletion("deleted")) })
		if slices.Equal(d.keys(false), texts{"wrong"}) {
			d.ends(texts{"wrong"})
		} else {
			d.ends(texts{"deletion"})
		}
	}
}

func TestRefusedAndDamagedWritesStayButBlockNothing(t *testing.T) {
	d := newOwner(t)
	d.queues(over(5, note("refused")), note("damaged"), note("good"))
	d.files.Damage(fileName(d.List()[1].ID, waiting))
	for range 2 {
		d.restart()
		d.ends(texts{"good"}, "refused", "")
	}
	if write, err := d.Read(d.List()[0].ID); err != nil || string(write.Body) != "refused" {
		t.Errorf("the refused write reads %q, %v", write.Body, err)
	}
}

func TestAWriteThatWasRefusedAsDamagedStaysRefused(t *testing.T) {
	d, c := ownerWithCard(t, 1_000_000, 0)
	id := d.queues(edit("nobody found")).ID
	for _, c.unreadable = range []bool{true, false} {
		if d.restart(); d.Count() != (Count{Refused: 1}) {
			t.Errorf("the outbox has %+v", d.List())
		}
	}
	if write, err := d.Read(id); err != nil || string(write.Body) != "nobody found" {
		t.Errorf("it reads %q, %v", write.Body, err)
	}
	d.linked = true
	if d.run(time.Minute); len(d.published) > 0 {
		t.Errorf("%q were published", d.published)
	}
}

func TestAFolderThatIsAwayForAWhileRefusesNothingAndSavesNothingTwice(t *testing.T) {
	for _, restart := range []bool{false, true} {
		d, c := ownerWithCard(t, 1_000_000, 0)
		d.queues(edit("a"), edit("b"), note("c"))
		c.unreadable, c.readOnly = true, true
		d.meet()
		if c.unreadable, c.readOnly = false, false; restart {
			d.restart()
		}
		if d.ends(texts{"a", "b", "c"}); !d.Settle() || len(must(c.List())) > 0 {
			t.Errorf("the folder has %v", must(c.List()))
		}
	}
}

func TestAWriteThatMayBeOnTheDiskIsNotCalledRefused(t *testing.T) {
	d, c := ownerWithCard(t, 1_000_000, 0)
	c.lastSync = true
	if _, _, err := d.Write(t.Context(), deletion("deleted")); !errors.Is(err, ErrUnsure) {
		t.Errorf("got %v", err)
	}
}

func TestAHalfWrittenFileOnAReadOnlyCardStopsNoStart(t *testing.T) {
	d, c := ownerWithCard(t, 1_000_000, 0)
	d.queues(note("whole"))
	if err := errors.Join(c.WriteFile(fileName(1, unfinished), []byte("half")), c.SyncDir()); err != nil {
		t.Fatal(err)
	}
	c.readOnly = true
	d.restart()
	d.ends(texts{"whole"})
}

func TestAStalledCardHoldsUpNoListAndNoRequestForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, c := ownerWithCard(t, 1_000_000, 0)
		d.queues(note("before"))
		c.stall = make(chan struct{})
		began := time.Now()
		for _, write := range []writing.Request{note("during"), edit("old")} {
			if _, _, err := d.Write(t.Context(), write); !errors.Is(err, ErrUnsure) || time.Since(began) > 15*time.Second {
				t.Errorf("after %v the write gave %v", time.Since(began), err)
			}
		}
		if listed := d.keys(false); !slices.Equal(listed, texts{"before"}) {
			t.Errorf("the list is %v", listed)
		}
		close(c.stall)
		synctest.Wait()
		// The write that was never begun has its place too.
		d.queues(edit("new"), edit("old"))
		if d.meet(); d.says("during") == "" || d.says("victims") != "new" {
			t.Errorf("%q were published", d.published)
		}
	})
}
