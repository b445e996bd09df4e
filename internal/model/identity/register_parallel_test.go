package identity

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestARecordThatIsBeingWrittenIsNotDamaged(t *testing.T) { // bug 3147
	folder := t.TempDir()
	file, err := os.Create(filepath.Join(folder, recordID("ada")))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	time.AfterFunc(50*time.Millisecond, func() { file.WriteString("ada") })
	if devices, err := readRecords(folder); err != nil || !slices.Equal(devices, []string{"ada"}) {
		t.Errorf("got %q, %v", devices, err)
	}
}
