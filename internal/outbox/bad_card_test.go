package outbox

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cairn/internal/disk"
	"example.com/cairn/internal/disk/fake"
)

// card is a folder on a small disk that also has copies, and that may stall or refuse removals.
type card struct {
	disk.FS
	saver
	free, copies int
	stall        chan struct{}
	readOnly     bool
}

func newCard(free, copies int) *card {
	return &card{FS: fake.NewPool().NewDisk(1), free: free, copies: copies}
}

func (c *card) Space() disk.Space { return disk.Space{Bytes: int64(c.free), Files: disk.Unlimited} }

func (c *card) WriteFile(name string, data []byte) error {
	if c.stall != nil {
		<-c.stall
	}
	if len(data) > c.free {
		return syscall.ENOSPC
	}
	c.free -= len(data)
	return c.FS.WriteFile(name, data)
}

func (c *card) Remove(name string) error {
	if c.readOnly {
		return syscall.EROFS
	}
	return c.FS.Remove(name)
}

func (c *card) Evict(bytes int) bool {
	bytes = min(bytes, c.copies)
	c.free, c.copies = c.free+bytes, c.copies-bytes
	return bytes > 0
}

func (c *card) open(t *testing.T) *Outbox {
	t.Helper()
	o, err := Open(c)
	if err != nil {
		t.Fatal(err)
	}
	return o
}

func TestQueuedWritesTakeTheRoomOfCopiesButNotThatForSavingThem(t *testing.T) {
	const photoBytes = 200_000
	c := newCard(100_000, 3_000_000)
	o := c.open(t)
	var err error
	for n := 'a'; err == nil; n++ {
		photo := note(string(n))
		photo.Body = make([]byte, photoBytes)
		_, _, err = o.Write(t.Context(), photo, c)
	}
	if !disk.IsFull(err) || c.copies > 0 || c.free < photoBytes || c.free > 3*photoBytes {
		t.Errorf("after %d photos, with %d bytes of copies and %d free: %v", len(o.List()), c.copies, c.free, err)
	}
}

func TestAHalfWrittenFileOnAReadOnlyCardStopsNoStart(t *testing.T) {
	c := newCard(1_000_000, 0)
	queue(t, c.open(t), "whole")
	if err := c.WriteFile(fileName(1, unfinished), []byte("half")); err != nil {
		t.Fatal(err)
	}
	c.readOnly = true
	if left := names(c.open(t)); !slices.Equal(left, []string{"whole"}) {
		t.Errorf("the outbox has %v", left)
	}
}

func TestAStalledCardHoldsUpNoListAndNoRequestForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCard(1_000_000, 0)
		o := c.open(t)
		queue(t, o, "before")
		c.stall = make(chan struct{})
		began := time.Now()
		_, _, err := o.Write(t.Context(), note("during"), c)
		if took := time.Since(began); !errors.Is(err, ErrUnsure) || took > 15*time.Second {
			t.Errorf("after %v the write gave %v", took, err)
		}
		if listed := names(o); !slices.Equal(listed, []string{"before"}) {
			t.Errorf("the list is %v", listed)
		}
		if _, _, err := o.Admit(note("during"), c); !errors.Is(err, ErrUnsure) {
			t.Errorf("its repeat gave %v", err)
		}
		close(c.stall)
		synctest.Wait()
		if listed := names(o); !slices.Equal(listed, []string{"before", "during"}) {
			t.Errorf("after the stall the list is %v", listed)
		}
	})
}
