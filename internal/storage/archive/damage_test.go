package archive

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"
)

func TestUnpackingNeedsNoKeyToNoticeAnyFlippedBit(t *testing.T) {
	sound := exportOf(enroll(t, "ada")[0], time.Now())
	for at := bytes.IndexByte(sound, '\n'); at < len(sound); at++ {
		file := bytes.Clone(sound)
		file[at] ^= 1
		folder, err := os.OpenRoot(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		if got, err := Unpack(bytes.NewReader(file), folder, nil); err == nil && got.Refused == 0 {
			t.Errorf("damage at byte %d passes", at)
		}
		folder.Close()
	}
}

func TestAFirstLineThatHasLostItsEndSwallowsNoRecords(t *testing.T) {
	sound := exportOf(enroll(t, "ada")[0], time.Now())
	end := bytes.IndexByte(sound, '\n')
	file := append(append(bytes.Clone(sound[:end]), "a record that ends in"...), sound[end:]...)
	if _, err := Read(bytes.NewReader(file)); !errors.Is(err, ErrBadFile) {
		t.Errorf("it gave %v", err)
	}
}
