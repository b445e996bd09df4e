package main

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"example.com/cairn/internal/device/node"
	"example.com/cairn/internal/device/outbox"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/testing/noise"
)

// Bug 1488. The photo's name has been deleted before, so chunks that nothing names are erased at once.
func TestAStartKeepsTheChunksThatAnUnreadableQueuedWriteMayName(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	for _, unreadable := range []string{"nothing", "a file", "an earlier folder"} {
		incident, err := identity.NewIncident("flood", rand.Reader)
		check(err)
		ada, err := incident.Enroll("ada", rand.Reader)
		check(err)
		config := node.Config{Identity: ada, DataDir: t.TempDir()}
		device, err := node.Open(config)
		check(err)
		_, err = device.Import(ada.Seal(item.Commit{Name: "photo", Version: 5, Deleted: true}, nil).Bytes, 0)
		photo, _, stageErr := device.Stage("photo", bytes.NewReader(noise.Bytes(400_000)))
		folder := filepath.Join(config.DataDir, outbox.Folder)
		check(errors.Join(err, stageErr, device.Close(), os.Mkdir(folder, 0o700)))
		switch unreadable {
		case "a file":
			check(os.WriteFile(filepath.Join(folder, "0000000000000001.waiting"), []byte("garbled"), 0o600))
		case "an earlier folder":
			locked, err := disk.Open(folder)
			check(errors.Join(err, os.Mkdir(folder+".standin", 0o700)))
			defer locked.Close()
		}

		device, err = node.Open(config)
		check(err)
		_, opened, err := resumeOutbox(device, config.DataDir, io.Discard)
		check(err)
		device.UseFile()() // whose end erases what is spent
		if _, err := device.Chunk("ada", "photo", photo.Chunks[0]); (err == nil) != (unreadable != "nothing") {
			t.Errorf("with %s unreadable, a chunk gives %v", unreadable, err)
		}
		check(errors.Join(opened.Close(), device.Close()))
	}
}
