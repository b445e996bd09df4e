package custody

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

func TestAVersionWithALaterReleasesFieldsIsKeptAsItWasSigned(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	later := owner.id.Seal(item.Commit{Name: "note", Version: 1 << 40, Line: 1, Mark: 1, Extra: item.Extra("").With(120, strings.Repeat("x", 200))}, []byte("2 trapped"))
	owner.Announce(store.ListingOf(later, owner.clock()), store.Measured)
	c.must(owner.Admit(owner.clock(), 0, later))
	c.run(time.Minute)
	backup.restart()
	c.expectHolders(store.Pinned, "2 trapped", 0, 1)
	if kept := backup.Shelf.Commit(backup.HeldOf(later.Key())); !bytes.Equal(kept.Append(nil), later.Head()) {
		t.Errorf("the backup has %+v", kept)
	}
}
