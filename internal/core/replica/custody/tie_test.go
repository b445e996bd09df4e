package custody

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/knownbug"
)

func TestHoldersThatMeetTellOfTwoBodiesUnderOneNumber(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	number := owner.save("note", "empty")
	owner.wipeApart(0)
	tied := owner.id.Seal(item.Commit{Name: "note", Version: number, Line: 1, Mark: 1, Extra: item.Extra("").With(item.TagDrawn, "")}, []byte("2 trapped"))
	owner.Announce(store.ListingOf(tied, owner.clock()), store.Measured)
	c.must(owner.Admit(owner.clock(), 0, tied))
	c.run(10 * time.Second)
	c.expectHolders(store.Pinned, "2 trapped", 0, 2)
	owner.kill()
	c.devices[2].restart()
	if c.run(time.Minute); c.devices[2].Displaced(tied.Key()) != 0 {
		t.Error("readers are told of a tie before there is word of one")
	}
	backup.island = 0
	c.run(time.Minute)
	for _, holder := range c.devices[1:] {
		if holder.restart(); holder.Displaced(tied.Key()) != number || !holder.Notices.Conflict(tied.Key()) {
			t.Error("readers are not told that the number has another body")
		}
	}

	owner.restart()
	c.run(2 * time.Minute)
	if backup.Highest(tied.Key()) <= number || backup.Displaced(tied.Key()) != number {
		t.Errorf("with the owner back, version %d is on top and %d displaced", backup.Highest(tied.Key()), backup.Displaced(tied.Key()))
	}
}

func TestOnlyANumberThatNoClockGaveIsTaggedAsDrawn(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	isDrawn := func() bool { return owner.Shelf.Commit(owner.HeldOf(owner.KeyOf(0))).Extra.Has(item.TagDrawn) }
	base := owner.save("note", "empty")
	if isDrawn() {
		t.Error("a new write is tagged")
	}
	c.run(time.Minute)
	owner.expect(writing.Saved, writing.Request{Name: "note", Body: []byte("2 trapped"), IdempotencyKey: "undated", IfMatch: base, Wait: 5 * time.Second})
	if !isDrawn() {
		t.Error("a possible repeat is not tagged")
	}
}

// Bug 1217. That holder has the body which the owner has put on top again, so it sees only that its own version is outlived.
func TestAHolderThatHasMissedATieLeavesTheOtherBodysNotice(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	number := owner.save("note", "empty")
	owner.wipeApart(0)
	tied := owner.id.Seal(item.Commit{Name: "note", Version: number, Line: 1, Mark: 1, Extra: item.Extra("").With(item.TagDrawn, "")}, []byte("2 trapped"))
	owner.Announce(store.ListingOf(tied, owner.clock()), store.Measured)
	c.must(owner.Admit(owner.clock(), 0, tied))
	c.run(10 * time.Second)
	c.expectHolders(store.Pinned, "2 trapped", 0, 2)
	away, key := c.devices[2], tied.Key()
	away.island, backup.island = 2, 0
	if c.run(3 * time.Minute); owner.Highest(key) <= number || owner.Displaced(key) != number {
		t.Fatalf("version %d is on top and %d displaced", owner.Highest(key), owner.Displaced(key))
	}
	away.hearNews(owner)
	away.Notices.Set(holding.VersionID{Key: key, Version: number}, holding.Kept) // which comes before the body
	away.island = 0
	c.run(2 * time.Minute)
	c.expectHolders(store.Pinned, "2 trapped", 0, 1, 2)
	for n, d := range c.devices {
		if d.Displaced(key) != number {
			t.Errorf("device %d no longer tells of the other body", n)
		}
	}
}

// Holders recite only so many lines at a time.
func TestHoldersThatMeetTellOfManyTiesWithinAMinute(t *testing.T) {
	const count = 100
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	var ties []*item.Sealed
	for n := range count {
		name := fmt.Sprint("note ", n)
		ties = append(ties, owner.id.Seal(item.Commit{Name: name, Version: owner.save(name, "empty"), Line: 1, Mark: 1, Extra: item.Extra("").With(item.TagDrawn, "")}, []byte("2 trapped")))
	}
	owner.wipeApart(0)
	for _, tied := range ties {
		owner.Announce(store.ListingOf(tied, owner.clock()), store.Measured)
		i, _ := owner.Store.Find(tied.Key())
		c.must(owner.Admit(owner.clock(), i, tied))
	}
	c.run(time.Minute)
	owner.kill()
	c.run(3 * time.Minute)
	untold := func() (n int) {
		for _, tied := range ties {
			if !backup.Notices.Conflict(tied.Key()) {
				n++
			}
		}
		return n
	}
	backup.island = 0
	judge := knownbug.Always(t, 1217, "are untold$")
	if c.run(time.Minute); untold() > 0 {
		judge.Errorf("%d are untold", untold())
	}
	if c.run(3 * time.Minute); untold() > 0 {
		t.Errorf("%d are never told", untold())
	}
}
