package store

import (
	"bytes"
	"testing"
)

func TestNothingIsWrittenUnderAnOldFormatNumber(t *testing.T) {
	folder := newDisk(1)
	s := open(t, folder)
	ok(t, s.Close())
	ok(t, folder.WriteFile(formatName, s.header.encodeAs(1)))
	folder.SetFull(true)
	s = open(t, folder)
	folder.SetFull(false)
	sealed := version(1, 5)
	ok(t, s.Put(Body{Index: must(s.Learn(ListingOf(sealed, 0))), Version: 5, Role: Pinned}, sealed))
	folder.Crash()
	if format := must(folder.ReadFile(formatName)); !bytes.Equal(format, s.header.encode()) {
		t.Errorf("a body was saved, and the format file says %q", format)
	}
}
