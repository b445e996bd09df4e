package page_test

import (
	"bytes"
	"encoding/binary"
	"image/jpeg"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"example.com/cairn/client"
)

// photoTaken returns a JPEG that is large enough to travel in chunks, with a date in its EXIF.
func photoTaken(date string) []byte {
	exif := []byte("Exif\x00\x00II*\x00")
	for _, part := range []any{
		uint32(8), uint16(1), [2]uint16{0x8769, 4}, [3]uint32{1, 26, 0}, uint16(1), [2]uint16{0x9003, 2}, [3]uint32{20, 44, 0}, []byte(date + "\x00"),
	} {
		exif = must(binary.Append(exif, binary.LittleEndian, part))
	}
	return slices.Concat(binary.BigEndian.AppendUint16([]byte("\xff\xd8\xff\xe1"), uint16(2+len(exif))), exif, photoFrom(53.54, 9.98)[2:])
}

func TestAPhotoGoesWholeBehindItsPreviewAndShowsItsDate(t *testing.T) {
	ada, bo := newPair(t)
	b := ada.open("write")
	b.fill("#name", "roof")
	photo := photoTaken("2022:08:14 14:12:31")
	b.chooseFile("roof.jpg", photo)
	b.saveAndFind(ada, "roof")
	if !bytes.Equal(ada.get("roof").Body, photo) {
		t.Fatal("the saved photo is not the original")
	}
	preview := must(ada.Get(t.Context(), "ada", "roof", client.ReadOptions{Preview: true})).Body
	if size, err := jpeg.DecodeConfig(bytes.NewReader(preview)); size.Width < 100 || len(preview) > 8000 {
		t.Fatalf("the preview has %d bytes and %+v: %v", len(preview), size, err)
	}
	b = bo.open("item?owner=ada&name=roof")
	b.seeInOrder("Taken", "days", "2022-08-14 at 14:12", "Written")
	b.seePhoto()
	b.look("old-photo")
}

func TestWhatCannotBeSavedIsSaidWhileItIsTyped(t *testing.T) {
	b := newCrew(t)("ada", 0).open("write")
	b.choosePhoto()
	if b.fill("#text", strings.Repeat("word ", 25)); !b.holds(showing("The caption is too long")) {
		t.Error("nothing is said of a long caption")
	}
	if b.do("tick urgent", chromedp.Click("#urgent")); !b.holds(showing("too large to be urgent")) {
		t.Error("nothing is said of an urgent photo")
	}
	b.look("problems")
	b.fill("#text", "a wall")
	b.seeNo("too long")
	b.tap("Remove the photo")
	b.seeNo("too large")
}

func TestAFileThatCannotBeAttachedLeavesTheOneThatIs(t *testing.T) {
	needLong(t)
	for name, size := range map[string]int{"cut.jpg": 100, "damaged.jpg": 400_000, "plan.pdf": 17_000_000} {
		t.Run(name, func(t *testing.T) {
			ada, _ := newPair(t)
			b := ada.open("write")
			b.fill("#name", "roof")
			b.chooseFile("roof.jpg", photoFrom(53.585, 9.98))
			b.chooseFile(name, bytes.Repeat([]byte{0xff}, size))
			b.see("not attached")
			if !b.holds(showing("still attached")) {
				t.Fatal("the photo is gone")
			}
			b.look("not-attached")
			wantPlace(t, b.saveAndFind(ada, "roof"), 53.585, 9.98)
			b.seePhoto()
		})
	}
}

func TestADatabaseThatMayLackItsLogIsRefusedAsAFileButNotAsAnItemThatIsEdited(t *testing.T) { // bug 1610
	ada, _ := newPair(t)
	database := []byte("SQLite format 3\x00\x10\x00\x02\x02\xff")
	b := ada.open("write")
	b.fill("#name", "triage")
	b.chooseFile("triage.gpkg", database)
	b.tap("Save")
	b.seeInOrder("Not saved", "-wal file")

	must(ada.Put(t.Context(), "checked", database, client.WriteOptions{DatabaseClosed: true}))
	b = ada.open("edit?name=checked")
	if b.tickUrgent(); !b.saveAndFind(ada, "checked").Urgent {
		t.Error("the edit is not saved")
	}
}
