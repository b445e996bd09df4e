package archive

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"example.com/cairn/internal/identity"
	"example.com/cairn/internal/item"
)

func TestAFindersHigherVersionOnTheStickKeepsNoOtherFromBeingCarried(t *testing.T) { // bug 1274
	ids := enroll(t, "ada", "ada")
	lost, spare := ids[0], ids[1]
	export := func(signer *identity.Identity, version item.Version, acceptance []byte) *bytes.Buffer {
		var file bytes.Buffer
		sealed := signer.Seal(item.Commit{Name: "note", Version: version}, []byte("text")).Bytes
		if err := errors.Join(writeFirstLine(&file, signer.IncidentID), writeVersion(&file, versionHead{headOf(Age{}, time.Now()), acceptance}, sealed), writeEnd(&file)); err != nil {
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
