package fieldtest

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/client"
)

// goClient talks to the device as a program would.
func (d *device) goClient() *client.Client {
	c, err := client.New(client.Config{HTTP: &d.client})
	d.check(err)
	return c
}

func (d *device) queues(name, body string, options client.WriteOptions) client.QueuedWrite {
	d.Helper()
	options.Queue, options.Wait = true, client.NoWait
	written, err := d.goClient().Put(d.Context(), name, []byte(body), options)
	if err != nil || written.Queued == nil {
		d.Fatalf("queueing %s: %+v, %v", name, written, err)
	}
	return *written.Queued
}

func (d *device) queued() []client.QueuedWrite {
	writes, err := d.goClient().Outbox(d.Context())
	d.check(err)
	return writes
}

// apart returns two devices that have met, and are now out of reach.
func apart(t *testing.T) (ada, bob *device) {
	t.Parallel()
	f := newField(t, "tc")
	f.connect(0, [2]string{"ada", "bob"})
	ada, bob = f.addDevice("ada", "flood"), f.addDevice("bob", "flood")
	ada.run(append([]string{"ip", "netns", "exec", ada.namespace}, limit("radio0", "1mbit")...)...)
	ada.saves("victims", "two people")
	f.connect(0)
	return ada, bob
}

func (d *device) rejoins(other *device) { d.connect(0, [2]string{d.name, other.name}) }

func TestARefusedDeletionLeavesTheWaitingEdit(t *testing.T) {
	ada, bob := apart(t)
	ada.queues("victims", "three people", client.WriteOptions{})
	ada.queues("cellar", "one trapped", client.WriteOptions{})
	wrong := client.WriteOptions{Queue: true, IfVersion: 5}
	if _, err := ada.goClient().Delete(t.Context(), "victims", wrong); !errors.Is(err, client.ErrConditionFailed) {
		t.Errorf("deleting a wrong version: %v", err)
	}
	if _, err := ada.goClient().Delete(t.Context(), "cellar", wrong); !errors.Is(err, client.ErrConditionFailed) {
		t.Errorf("deleting a wrong version behind another item: %v", err)
	}
	if left := ada.queued(); len(left) != 2 {
		t.Fatalf("the outbox has %+v", left)
	}
	ada.rejoins(bob)
	bob.reads("ada/victims", "three people")
	bob.reads("ada/cellar", "one trapped")
}

func TestADiscardedWriteMayHaveLeftAndCanBeCorrected(t *testing.T) {
	ada, bob := apart(t)
	photo := ada.queues("photo", randomBody(250_000), client.WriteOptions{IfAbsent: true})
	note := ada.queues("note", "never sent", client.WriteOptions{})
	ada.rejoins(bob)
	ada.eventually("the photo is on its way", func() bool { return ada.blames("no other device has confirmed") })
	ada.connect(0)                   // it needs 2 s on the air
	ada.editKeyed("other", "x", "0") // whose refusal waits for a sync, and so for the photo's
	restart := func() { ada.killNode(); ada.startNode() }
	restart()
	for id, want := range map[uint64][]string{photo.ID: {"ada/photo", "may read it"}, note.ID: {"ada/note", "never left"}} {
		if said := ada.cairn("outbox", fmt.Sprint(id), "--discard"); !strings.Contains(said, want[0]) || !strings.Contains(said, want[1]) {
			t.Errorf("it says %q, want %q", said, want)
		}
	}
	restart()
	ada.queues("photo", "the right one", client.WriteOptions{IfAbsent: true})
	ada.rejoins(bob)
	ada.eventually("the correction is settled", func() bool {
		return !slices.ContainsFunc(ada.queued(), func(w client.QueuedWrite) bool { return w.State == "waiting" })
	})
	if left := ada.queued(); len(left) > 0 {
		t.Fatalf("the outbox has %+v", left)
	}
	bob.reads("ada/photo", "the right one")
	if status, _ := bob.call("GET", "/v1/items/ada/note?wait=0", ""); status == http.StatusOK {
		t.Error("bob reads the note that never left")
	}
}

func TestAnUrgentNoteGoesAheadOfQueuedPhotos(t *testing.T) {
	ada, bob := apart(t)
	const photos = 5
	for _, name := range numbered("photo", photos) {
		ada.queues(name, randomBody(250_000), client.WriteOptions{})
	}
	ada.queues("gas", "a smell", client.WriteOptions{})
	ada.queues("gas", "a leak", client.WriteOptions{Urgent: true})
	ada.rejoins(bob)
	met := time.Now()
	bob.reads("ada/gas", "a leak")
	t.Logf("read %v after they met", time.Since(met))
	if left := ada.queued(); len(left) < photos {
		t.Errorf("only %d writes were left by then", len(left))
	}

	// Bob can read the note before ada has his receipt, and it must not be counted as a photo.
	ada.eventually("the note has left the outbox", func() bool {
		return !slices.ContainsFunc(ada.queued(), func(w client.QueuedWrite) bool { return w.Name == "gas" })
	})

	// Nor does it wait for a photo that is already on the air.
	ada.eventually("a photo is on its way", func() bool { return ada.blames("no other device has confirmed") })
	before, began := len(ada.queued()), time.Now()
	written, err := ada.goClient().Put(t.Context(), "wires", []byte("live"), client.WriteOptions{Queue: true, Urgent: true})
	t.Logf("saved in %v beside a photo", time.Since(began))
	if left := len(ada.queued()); err != nil || written.Version == 0 || left < before {
		t.Errorf("%+v, %v, with %d of %d photos left", written, err, left, before)
	}
	ada.eventually("the photos follow", func() bool { return len(ada.queued()) == 0 })
}
