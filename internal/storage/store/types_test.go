package store

import (
	"fmt"
	"testing"

	"example.com/cairn/internal/model/item"
)

func TestAnItemKeepsItsTypeHoweverManyThereHaveBeen(t *testing.T) {
	const types = 70_000
	d := newDisk(1)
	s := open(t, d)
	var i Index
	for n := range types {
		kind := fmt.Sprint("text/plain; about=", n)
		if i = must(s.Learn(Listing{Owner: self.Device, Name: "note", Type: kind, Version: item.Version(1 + n)})); s.Type(i) != kind {
			t.Fatalf("type %d is listed as %q", n, s.Type(i))
		}
	}
	ok(t, s.Close())
	if kind := open(t, d).Type(i); kind != fmt.Sprint("text/plain; about=", types-1) {
		t.Errorf("after a restart it is %q", kind)
	}
}
