package archive

import (
	"bytes"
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
