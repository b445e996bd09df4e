package archive

import (
	"bytes"
	"crypto/rand"
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/node"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
)

func enroll(t testing.TB, devices ...string) (ids []*identity.Identity) {
	incident, err := identity.NewIncident("flood", rand.Reader)
	for _, device := range devices {
		id, enrollErr := incident.Enroll(device, rand.Reader)
		ids, err = append(ids, id), errors.Join(err, enrollErr)
	}
	if err != nil {
		t.Fatal(err)
	}
	return ids
}

// stopped runs use on a device's folder, and closes it again.
func stopped(t testing.TB, id *identity.Identity, dir string, use func(*node.Device)) {
	t.Helper()
	device, err := node.OpenStopped(id, dir)
	if err != nil {
		t.Fatal(err)
	}
	use(device)
	if err := device.Close(); err != nil {
		t.Error(err)
	}
}

// exportOf returns a file with a map and a deletion, each an hour old, that was exported at the given time.
func exportOf(owner *identity.Identity, at time.Time) []byte {
	file := bytes.NewBufferString(magic + format + owner.IncidentID + "\n")
	for _, sealed := range [][]byte{
		owner.Seal(item.Commit{Name: "map", Version: 5}, []byte("streets")).Bytes,
		owner.Seal(item.Commit{Name: "hazard", Version: 6, Deleted: true}, nil).Bytes,
	} {
		_ = writeRecord(file, headOf(Age{Duration: time.Hour}, at), sealed) // a buffer takes everything
	}
	_, _ = writeGaps(file, Gaps{Device: owner.Device}), writeEnd(file)
	return file.Bytes()
}

func TestVersionsAndDeletionsMoveBetweenStoppedDevices(t *testing.T) {
	ids, dir := enroll(t, "ada", "bo", "cy"), t.TempDir()
	stopped(t, ids[1], dir, func(bo *node.Device) {
		if got, err := Import(bytes.NewReader(exportOf(ids[0], time.Now().Add(-time.Hour))), bo); got.Fresh != 2 || err != nil {
			t.Errorf("bo imported %+v, %v", got, err)
		}
	})
	var file bytes.Buffer
	stopped(t, ids[1], dir, func(bo *node.Device) {
		err := Export(&file, bo, Order{})
		if got, readErr := Read(bytes.NewReader(file.Bytes())); got.Versions != 2 || err != nil || readErr != nil {
			t.Errorf("bo exported %+v, %v, %v", got, err, readErr)
		}
	})
	stopped(t, ids[2], t.TempDir(), func(cy *node.Device) {
		first, _ := Import(bytes.NewReader(file.Bytes()), cy)
		again, _ := Import(&file, cy)
		listed := cy.List(core.Query{Limit: 10}).Items
		if first.Fresh != 2 || again.Known != 2 || len(listed) != 1 || listed[0].Age.Round(time.Hour) != time.Hour || !listed[0].AgeAtLeast {
			t.Errorf("cy imported %+v, then %+v, and lists %+v", first, again, listed)
		}
	})
}

func TestAClockThatIsBehindNeverLowersAnAge(t *testing.T) {
	now := time.Now()
	if age := (recordHead{AgeMs: 1000, WallMs: now.Add(time.Hour).UnixMilli()}).ageAt(now); age != (Age{time.Second, true}) {
		t.Error(age)
	}
}

func TestALowerBoundKeepsItsMarkThroughExportAndUnpack(t *testing.T) {
	ids := enroll(t, "ada", "bo")
	for exported, atLeast := range map[time.Time]bool{time.Now(): false, time.Unix(100, 0): true, time.Now().Add(time.Hour): true} {
		var file bytes.Buffer
		stopped(t, ids[1], t.TempDir(), func(bo *node.Device) {
			_, err := Import(bytes.NewReader(exportOf(ids[0], exported)), bo)
			if err := errors.Join(err, Export(&file, bo, Order{Prefix: "map"})); err != nil {
				t.Fatal(err)
			}
		})
		folder := newFolder(t)
		if _, err := Unpack(&file, folder, nil); err != nil {
			t.Fatal(err)
		}
		index, err := readIndex(folder)
		sheet, _ := folder.ReadFile(sheetName)
		if age := index[0].AgeAt(time.Now()); err != nil || age.AtLeast != atLeast || age.Round(time.Minute) != time.Hour || bytes.Contains(sheet, []byte("or earlier")) != atLeast {
			t.Errorf("exported at %v: %+v, %v\n%s", exported, age, err, sheet)
		}
	}
}

func TestEveryCutOrChangedByteIsNoticed(t *testing.T) {
	ids := enroll(t, "ada", "bo")
	file := exportOf(ids[0], time.Now())
	stopped(t, ids[1], t.TempDir(), func(bo *node.Device) {
		for i := range file {
			changed := bytes.Clone(file)
			changed[i] ^= 1
			if got, err := Import(bytes.NewReader(changed), bo); err == nil && got.Refused == 0 {
				t.Errorf("a change of byte %d gave %+v", i, got)
			}
		}
		for i := range file {
			if _, err := Import(bytes.NewReader(file[:i]), bo); !errors.Is(err, ErrBadFile) {
				t.Errorf("a cut at byte %d gave %v", i, err)
			}
		}
		if _, err := Import(bytes.NewReader(exportOf(enroll(t, "ada")[0], time.Now())), bo); !errors.Is(err, ErrBadFile) {
			t.Errorf("another incident's file gave %v", err)
		}
	})
}

func TestFilesThatWereJoinedOrMangled(t *testing.T) {
	ids := enroll(t, "ada", "bo", "cy")
	first, second := string(exportOf(ids[0], time.Now())), string(exportOf(ids[1], time.Now()))
	stopped(t, ids[2], t.TempDir(), func(cy *node.Device) {
		if got, err := Import(strings.NewReader(first+second), cy); got.Fresh != 4 || err != nil {
			t.Errorf("two files in one gave %+v, %v", got, err)
		}
		for file, cause := range map[string]string{
			first + "more":                          "versions read before that: 2",
			strings.ReplaceAll(first, "\n", "\r\n"): "copied as text",
		} {
			if _, err := Import(strings.NewReader(file), cy); !errors.Is(err, ErrBadFile) || !strings.Contains(err.Error(), cause) {
				t.Errorf("got %v, want %q", err, cause)
			}
		}
	})
}

func FuzzRecords(f *testing.F) {
	var record bytes.Buffer
	_ = writeRecord(&record, headOf(Age{Duration: time.Hour}, time.Unix(0, 0)), []byte("version"))
	f.Add(record.Bytes())
	f.Fuzz(func(t *testing.T, b []byte) {
		if head, sealed, err := readRecord(bytes.NewReader(b)); err == nil && (len(sealed) > len(b) || head.ageAt(time.Now()).Duration < 0) {
			t.Errorf("%+v with %d bytes", head, len(sealed))
		}
	})
}
