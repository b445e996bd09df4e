package history

import "testing"

func TestARepeatOnASpareIsPlacedByWhenItWasFirstSent(t *testing.T) {
	for _, sentLater := range []bool{false, true} {
		repeat, edit := fork(Measured)
		if repeat.Inherited, edit.Revoked = true, true; !sentLater {
			repeat.At, edit.At = edit.At, repeat.At
		}
		if d := decideFork(repeat, edit, nil); d.Again != sentLater {
			t.Errorf("sent later %t: %+v", sentLater, d)
		}
	}
}

func TestOneRevokedKeysWriteIsNeverSignedAboveAnothers(t *testing.T) {
	finders, spares := fork(Measured)
	finders.Revoked, spares.Revoked = true, true
	if !decideFork(finders, spares, nil).Again {
		t.Error("under one key the later write stayed below")
	}
	if spares.PublicKey[0]++; decideFork(finders, spares, nil).Again {
		t.Error("it came back on top, and lost its flag")
	}
}
