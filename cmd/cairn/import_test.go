package main

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/node"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/archive"
	"example.com/cairn/internal/storage/cut"
	"example.com/cairn/internal/testing/noise"
)

// couriers has two devices of one incident, in a working folder of its own. Bo's identity is in bo.id.
type couriers struct {
	*testing.T
	*session
	incident *identity.Incident
	ada, bo  *identity.Identity
}

func newCouriers(t *testing.T) couriers {
	t.Chdir(t.TempDir())
	c := couriers{T: t, session: &session{ctx: t.Context(), out: io.Discard, log: io.Discard, rawLog: io.Discard}}
	var err error
	c.incident, err = identity.NewIncident("flood", rand.Reader)
	c.check(err)
	c.ada, err = c.incident.Enroll("ada", rand.Reader)
	c.check(err)
	c.bo, err = c.incident.Enroll("bo", rand.Reader)
	c.check(err, c.bo.Save("bo.id"))
	return c
}

func (c couriers) check(errs ...error) {
	c.Helper()
	if err := errors.Join(errs...); err != nil {
		c.Fatal(err)
	}
}

// exportOfAda writes a file that is some days old. Its items' names begin with the file's.
func (c couriers) exportOfAda(name string, daysOld, items, bodyBytes int) {
	source, err := node.OpenStopped(c.ada, name+" folder")
	c.check(err)
	for n := range items {
		for _, s := range c.sealAsAda(fmt.Sprint(name, n), noise.Bytes(bodyBytes)) {
			_, err := source.Import(s.Bytes, 0)
			c.check(err)
		}
	}
	var file bytes.Buffer
	c.check(archive.Export(&file, source, archive.Order{}), source.Close())
	c.check(os.WriteFile(name, file.Bytes(), 0o600), os.Chtimes(name, time.Time{}, time.Now().AddDate(0, 0, -daysOld)))
}

func (c couriers) held(stopped stoppedDevice, prefix string) (count int) {
	c.check(stopped.open(node.OpenStopped, func(d *node.Device) error {
		count = len(d.List(core.Query{Prefix: prefix, HeldOnly: true}).Items)
		return nil
	}))
	return count
}

// sealAsAda returns a version, and its chunks if it is large.
func (c couriers) sealAsAda(name string, body []byte) []*item.Sealed {
	if len(body) <= item.MaxBodyBytes {
		return []*item.Sealed{c.ada.Seal(item.Commit{Name: name, Version: 5}, body)}
	}
	var chunks []*item.Sealed
	list, err := cut.Body(bytes.NewReader(body), func(chunk item.Chunk, part []byte) error {
		chunks = append(chunks, c.ada.Seal(chunk.Commit(item.KeyOf(c.ada.Device, name)), part))
		return nil
	})
	c.check(err)
	return slices.Insert(chunks, 0, c.ada.Seal(item.Commit{Name: name, Version: 5, Size: len(body)}, list.Encode()))
}

func (c couriers) smallDevice(dir string) stoppedDevice {
	d, err := node.Open(node.Config{Identity: c.bo, DataDir: dir, BudgetBytes: 2_000_000})
	c.check(err)
	c.check(d.Close())
	return stoppedDevice{"bo.id", dir}
}

// Bug 1442. Each file takes over half of the budget.
func TestAStickWhoseNewFilesDoNotFitTogetherIsRefused(t *testing.T) {
	const records = 12
	c := newCouriers(t)
	c.exportOfAda("wednesday", 2, records, 100_000)
	c.exportOfAda("thursday", 1, records, 100_000)
	if c.importEach(c.smallDevice("both new"), []string{"thursday", "wednesday"}) == nil {
		t.Error("it has taken more than fits, and says nothing")
	}

	daily := c.smallDevice("one a day")
	c.check(c.importEach(daily, []string{"wednesday"}))
	for range 2 {
		c.check(c.importEach(daily, []string{"thursday", "wednesday"}))
		if held := c.held(daily, "thursday"); held != records {
			t.Fatalf("it holds %d of the latest records", held)
		}
	}
}

func TestAStickThatDoesNotFitLeavesAllOfItsLatestFile(t *testing.T) { // bug 1480
	for _, items := range []int{3, 12} {
		c := newCouriers(t)
		c.exportOfAda("wednesday", 2, items, 1_200_000/items)
		c.exportOfAda("thursday", 1, items, 1_200_000/items)
		bo := c.smallDevice("bo")
		if c.importEach(bo, []string{"thursday", "wednesday"}) == nil {
			t.Error("it has taken more than fits, and says nothing")
		}
		if held := c.held(bo, "thursday"); held != items {
			t.Errorf("it holds %d of the latest file's %d items", held, items)
		}
	}
}

func TestARevocationIsInForceForTheExportsThatAreImportedWithIt(t *testing.T) { // bug 1479
	c := newCouriers(t)
	c.exportOfAda("finder", 1, 1, 100)
	_, err := c.incident.Revoke("ada")
	c.check(err, c.incident.SaveRevocation("lost"))
	for _, files := range [][]string{{"lost", "finder"}, {"finder", "lost"}} {
		bo := c.smallDevice(files[0] + " first")
		if err := c.importEach(bo, files); err == nil || c.held(bo, "finder") > 0 {
			t.Errorf("with %s, the finder's version was not refused: %v", bo.dataDir, err)
		}
	}
}

func TestNoExportIsImportedWithoutTheRevocationThatIsNamedWithIt(t *testing.T) { // bug 1670
	c := newCouriers(t)
	c.exportOfAda("finder", 1, 1, 100)
	_, err := c.incident.Revoke("ada")
	c.check(err, c.incident.SaveRevocation("lost.revocation"))
	sound, err := os.ReadFile("lost.revocation")
	c.check(err, os.WriteFile("cut.revocation", sound[:len(sound)/2], 0o600), os.WriteFile("empty.revocation", nil, 0o600))
	for _, bad := range []string{"lots.revocation", "cut.revocation", "empty.revocation"} {
		bo := c.smallDevice("beside " + bad)
		if err := c.importEach(bo, []string{"finder", bad}); err == nil || c.held(bo, "finder") > 0 {
			t.Errorf("with %s, the finder's version was taken: %v", bad, err)
		}
	}
}

func TestADamagedExportKeepsOutNoOther(t *testing.T) {
	c := newCouriers(t)
	c.exportOfAda("monday.cairn", 1, 1, 100)
	c.check(os.WriteFile("tuesday.cairn", nil, 0o600))
	bo := c.smallDevice("bo")
	if err := c.importEach(bo, []string{"monday.cairn", "tuesday.cairn"}); err == nil || c.held(bo, "monday") != 1 {
		t.Errorf("it holds %d items, and says: %v", c.held(bo, "monday"), err)
	}
}
