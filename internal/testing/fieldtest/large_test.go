package fieldtest

import (
	"crypto/rand"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"example.com/cairn/internal/device/api/schema"
)

// hasMoved reports whether a part of a large body has come or gone.
func (d *device) hasMoved() bool {
	var moving schema.Transfers
	_, answer := d.call("GET", "/v1/transfers", "")
	return json.Unmarshal([]byte(answer), &moving) == nil && len(moving.Transfers) > 0 && moving.Transfers[0].DoneBytes > 0
}

func TestLargeFilesOutlastAKillAndASplit(t *testing.T) {
	t.Parallel()
	f := newField(t)
	ada, bob, cy := f.enroll("ada", "flood"), f.enroll("bob", "flood"), f.enroll("cy", "flood")
	f.connect(5, [2]string{"ada", "bob"})
	start := func(d *device) { d.startNode("env", "CAIRN_BIT_RATE=12000000") }
	for _, d := range []*device{ada, bob, cy} {
		start(d)
	}
	photo := make([]byte, 3_000_000)
	_, _ = rand.Read(photo)
	f.check(os.WriteFile(f.path("photo"), photo, 0o600))
	ada.cairn("put", "photo", f.path("photo"), "--queue", "--wait", "0")
	f.eventually("bob has a part", func() bool { return ada.hasMoved() || bob.status().Storage.Backups > 0 })
	bob.killNode()
	start(bob)
	bob.reads("ada/photo", string(photo))

	files := []string{f.path("photo")}
	pattern, _ := filepath.Abs("../../../../shared/samples/*.*")
	samples, _ := filepath.Glob(pattern) // if this machine has them
	for _, sample := range samples {
		ada.cairn("put", filepath.Base(sample), sample, "--wait", "1m")
	}
	// The owner is gone, and a device that was away gets them all from the other holder.
	f.connect(5, [2]string{"bob", "cy"})
	for _, file := range append(files, samples...) {
		name := "ada/" + filepath.Base(file)
		f.eventually("cy knows of "+name, func() bool { status, _ := cy.call("HEAD", "/v1/items/"+name+"?min=0", ""); return status == 200 })
		cy.cairn("get", name, "-o", f.path("copy"))
		f.run("cmp", file, f.path("copy"))
	}
}
