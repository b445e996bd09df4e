package archive

import (
	"bufio"
	"bytes"
	"errors"
	"os"
	"testing"
	"time"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
)

func TestAFindersHigherVersionOnTheStickKeepsNoOtherFromBeingCarried(t *testing.T) { // bug 1274
	ids := enroll(t, "ada", "ada")
	lost, spare := ids[0], ids[1]
	export := func(signer *identity.Identity, version item.Version, acceptance []byte) *bytes.Buffer {
		var file bytes.Buffer
		sealed := signer.Seal(item.Commit{Name: "note", Version: version}, []byte("text")).Bytes
		if err := errors.Join(writeFirstLine(&file, signer.IncidentID), writeVersion(&file, versionHead{headOf(Age{}, time.Now()), acceptance, nil, true, ""}, sealed), writeEnd(&file)); err != nil {
			t.Fatal(err)
		}
		return &file
	}
	for name, next := range map[string]*bytes.Buffer{"the spare's": export(spare, 6, nil), "an accepted": export(lost, 5, []byte("word"))} {
		var stick Carried
		var left bytes.Buffer
		err := errors.Join(stick.Add(export(lost, 9, nil)), stick.Omit(&left, next))
		if got, readErr := Read(&left); got.Versions != 1 || err != nil || readErr != nil {
			t.Errorf("%s version is left out: %+v, %v, %v", name, got, err, readErr)
		}
	}
}

func TestNoDamagedVersionOfAnExportWithoutChecksumsCountsAsCarried(t *testing.T) { // bug 1326
	whole, err := os.ReadFile("../../device/node/testdata/41fce4a/shift.cairn")
	if err != nil {
		t.Fatal(err)
	}
	var first []byte
	_, err = readVersions(bufio.NewReader(bytes.NewReader(whole)), "82abfd39e0bce7f4", func(_ int, _ versionHead, sealed []byte, _ bool) error {
		if s, _ := item.Parse(sealed); first == nil && s.Size > 0 {
			first = bytes.Clone(sealed)
		}
		return nil
	})
	for part, at := range map[string]int{"commit": len(first) / 2, "body": len(first) - 1} {
		damaged := bytes.Clone(whole)
		damaged[bytes.Index(whole, first)+at] ^= 1
		var stick Carried
		var left bytes.Buffer
		err := errors.Join(err, stick.Add(bytes.NewReader(damaged)), stick.Omit(&left, bytes.NewReader(whole)))
		if !bytes.Contains(left.Bytes(), first) || err != nil {
			t.Errorf("a version with a damaged %s is not carried again: %v", part, err)
		}
	}
}
