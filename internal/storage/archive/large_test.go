package archive

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/node"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/cut"
	"example.com/cairn/internal/testing/noise"
)

// photosOf returns an export of so many large bodies. Each lacks its first few chunks.
func photosOf(owner *identity.Identity, photos, lacking int) *bytes.Buffer {
	file := bytes.NewBufferString(magic + format + owner.IncidentID + "\n")
	for n := range photos {
		name, body := fmt.Sprint(n), noise.Bytes(500_000)
		var chunks []*item.Sealed
		list, _ := cut.Body(bytes.NewReader(body), func(c item.Chunk, part []byte) error {
			chunks = append(chunks, owner.Seal(c.Commit(item.KeyOf(owner.Device, name)), part))
			return nil
		})
		for _, s := range slices.Insert(chunks[lacking:], 0, owner.Seal(item.Commit{Name: name, Version: 5, Size: len(body)}, list.Encode())) {
			_ = writeRecord(file, headOf(Age{}, time.Now()), s.Plain().Bytes) // a buffer takes everything
		}
	}
	_ = writeEnd(file)
	return file
}

func TestAnImportOverTheBudgetKeepsThePhotosThatFit(t *testing.T) { // bug 1015
	const photos, fitting = 12, 9
	ids := enroll(t, "ada", "bo")
	bo, err := node.Open(node.Config{Identity: ids[1], DataDir: t.TempDir(), BudgetBytes: 5_000_000})
	if err != nil {
		t.Fatal(err)
	}
	defer bo.Close()
	got, err := Import(photosOf(ids[0], photos, 0), bo)
	if held := len(bo.List(core.Query{HeldOnly: true, Limit: photos}).Items); err != nil || held != fitting || got.Fresh != held || got.Refused != photos-held {
		t.Errorf("it holds %d, and says %+v, %v", held, got, err)
	}
	for _, reason := range got.Reasons {
		if !strings.Contains(reason, core.ErrNoRoom.Error()) {
			t.Errorf("it says %q", reason)
		}
	}
}

func TestAnImportBlamesAFileThatLacksAChunk(t *testing.T) {
	ids := enroll(t, "ada", "bo")
	stopped(t, ids[1], t.TempDir(), func(bo *node.Device) {
		got, err := Import(photosOf(ids[0], 2, 1), bo)
		if want := []string{"ada/0: " + errLacksChunk.Error(), "ada/1: " + errLacksChunk.Error()}; err != nil || !slices.Equal(got.Reasons, want) {
			t.Errorf("it says %+v, %v", got, err)
		}
	})
}

func TestAFileThatIsDoneWithLeavesItsPhotosEvictable(t *testing.T) { // bug 1442
	ids := enroll(t, "ada", "bo", "cy")
	for _, exports := range []bool{false, true} {
		bo, err := node.Open(node.Config{Identity: ids[1], DataDir: t.TempDir(), BudgetBytes: 5_000_000})
		if err != nil {
			t.Fatal(err)
		}
		defer bo.Close()
		if _, err = Import(photosOf(ids[0], 9, 0), bo); err == nil && exports {
			err = Export(new(bytes.Buffer), bo, Order{})
		}
		if err != nil {
			t.Fatal(err)
		}
		if got, err := Import(photosOf(ids[2], 3, 0), bo); err != nil || got.Fresh != 3 {
			t.Errorf("the next file gives %+v, %v", got, err)
		}
	}
}
