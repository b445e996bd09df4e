package fieldtest

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"
)

// Real nodes of b5f928ba wrote testdata/b5f928ba, and were killed. Ada had written "cellar" on two disks, which is a conflict.
// Bo died while it fetched the second "plan", which ada had signed. Ada then queued "survey", which is large, and "alone".

// upgrade enrols a device, and puts a release's files in place of its own.
func (f *field) upgrade(release, name string, files ...string) *device {
	d := f.enroll(name, "unused")
	for _, file := range files {
		f.run("cp", "-r", "testdata/"+release+"/"+file, f.dir)
	}
	return d
}

func TestAnUpgradeFromFormat4FinishesWhatWasUnderWay(t *testing.T) {
	t.Parallel()
	f := newField(t)
	f.connect(0, [2]string{"ada", "bo"})
	ada, bo := f.upgrade("b5f928ba", "ada", "ada.id", "ada.data", "state", "plan"), f.upgrade("b5f928ba", "bo", "bo.id", "bo.data")
	ada.startWithTAK()
	ada.reads("ada/plan", "first plan")
	if queued := ada.status().Storage.Queued; queued != 2 {
		t.Fatalf("%d writes are queued", queued)
	}
	bo.startWithTAK()

	plan, err := os.ReadFile(f.path("plan"))
	f.check(err)
	bo.reads("ada/plan", string(plan))
	bo.reads("ada/survey", f.run("seq", "60000"))
	bo.reads("ada/alone", "written alone")
	f.eventually("the outbox is empty", func() bool { return ada.status().Storage.Queued == 0 })
	if said := ada.command("put", "plan", f.path("plan"), "--key", "plan-key", "--wait", "1m"); !strings.Contains(said, "version 1886889439316675") {
		t.Errorf("the repeat is not the write that was signed: %s", said)
	}
	for _, d := range []*device{ada, bo} {
		d.hasFormat4Items()
		if listed := d.command("displaced"); strings.Count(listed, "ada/") != 1 || !strings.Contains(listed, "in CONFLICT with") {
			t.Errorf("%s lists as displaced: %s", d.name, listed)
		}
	}
	ada.command("put", "cellar", f.path("plan"), "--wait", "1m") // the old floors show that the user has seen it
	f.eventually("the conflict has ended", func() bool { return !strings.Contains(bo.command("ls"), "CONFLICT") })
}

func TestAnExportOfFormat4ImportsWhole(t *testing.T) {
	t.Parallel()
	f := newField(t)
	cy := f.upgrade("b5f928ba", "cy", "cy.id", "shift.cairn")
	cy.startWithTAK()
	if said := cy.command("import", f.path("shift.cairn")); !strings.Contains(said, "7 new versions") {
		t.Error(said)
	}
	cy.hasFormat4Items()
}

func (d *device) startWithTAK() {
	d.node = d.start(append(d.nodeCommand(), "--tak", "127.0.0.1:8087")...)
	d.eventually(d.name+" answers", func() bool { return d.status().Device == d.name })
}

func (d *device) hasFormat4Items() {
	d.Helper()
	d.reads("ada/cellar", "2 trapped")
	d.reads("ada/note", "gas leak")
	d.reads("bo/road", "road closed")
	d.findsDeleted("ada/gone")
	phone, err := d.dial(d.Context(), "tcp", "127.0.0.1:8087")
	d.check(err)
	defer phone.Close()
	d.check(phone.SetReadDeadline(time.Now().Add(patience)))
	for stream, buffer := "", make([]byte, 4096); !strings.Contains(stream, ">blocked<") || !strings.Contains(stream, ">man down<"); {
		n, err := phone.Read(buffer)
		if stream += string(buffer[:n]); err != nil {
			d.check(fmt.Errorf("%s has shown a phone only %q: %w", d.name, stream, err))
		}
	}
}

// Real nodes of 8756eff2 wrote testdata/8756eff2, and were killed. Ada had left bo, and then queued
// "alone", two edits of "edited", the large "survey", and the deletion of "doomed".
func TestAnUpgradeFromTheLastReleaseDrainsItsOutboxWithNoConflict(t *testing.T) {
	t.Parallel()
	f := newField(t)
	f.connect(0, [2]string{"ada", "bo"})
	ada, bo := f.upgrade("8756eff2", "ada", "ada.id", "ada.data", "state"), f.upgrade("8756eff2", "bo", "bo.id", "bo.data")
	ada.startWithTAK()
	ada.hasItemsOfTheLastRelease()
	if queued := ada.status().Storage.Queued; queued != 5 {
		t.Fatalf("%d writes are queued", queued)
	}
	bo.startWithTAK()
	f.eventually("the outbox is empty", func() bool { return ada.status().Storage.Queued == 0 })
	bo.reads("ada/alone", "written alone")
	bo.reads("ada/edited", "after")
	bo.reads("ada/survey", strings.Repeat("south quay\n", 30_000))
	f.eventually("bo has the deletion", func() bool { return bo.catalog("ada")["doomed"].Version == 0 })
	bo.findsDeleted("ada/doomed")

	f.check(os.WriteFile(f.path("text"), []byte("all clear"), 0o600))
	ada.command("put", "note", f.path("text"), "--key", "note-key", "--wait", "1m") // a repeat of the note's first write
	bo.hasItemsOfTheLastRelease()
	ada.command("put", "note", f.path("text"), "--wait", "1m") // the old state shows that the user has seen it
	for _, d := range []*device{ada, bo} {
		if listed := d.command("displaced"); strings.Contains(listed, "ada/") {
			t.Errorf("%s lists as displaced: %s", d.name, listed)
		}
	}
}

func TestAnExportOfTheLastReleaseImportsWhole(t *testing.T) {
	t.Parallel()
	f := newField(t)
	cy := f.upgrade("8756eff2", "cy", "cy.id", "shift.cairn")
	cy.startWithTAK()
	if said := cy.command("import", f.path("shift.cairn")); !strings.Contains(said, "8 new versions") {
		t.Error(said)
	}
	cy.hasItemsOfTheLastRelease()
}

func (d *device) hasItemsOfTheLastRelease() {
	d.Helper()
	d.reads("ada/note", "gas leak")
	d.reads("ada/map", strings.Repeat("north quay\n", 30_000))
	d.reads("bo/road", "road closed")
	d.findsDeleted("ada/gone")
	if board := d.command("board"); !regexp.MustCompile(`victim/7 +- +found +bo`).MatchString(board) {
		d.Errorf("the board is %s", board)
	}
}

func (d *device) findsDeleted(path string) {
	d.Helper()
	if status, answer := d.call("GET", "/v1/items/"+path+"?min=0&wait=1m", ""); status != http.StatusGone {
		d.Errorf("%s gives %d %s", path, status, answer)
	}
}
