package retire

import (
	"testing"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/retirement"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/knownbug"
)

func TestAnUnsignedNoticeBringsNothingRetiredBack(t *testing.T) {
	bug, d, o := knownbug.Always(t, 3342, "takes it for news"), newDevice("bo", 1), new(retirement.Order).Next(1)
	o.Extend(item.IDOf("ada"), retirement.Limit{UpTo: 20})
	if err := d.Take(0, office.SignOrder(must(o.Encode()))); err != nil {
		t.Fatal(err)
	}
	if d.Takes(store.Listing{Owner: "ada", Name: "bridge", Version: 10}, o.Serial) {
		bug.Error("a neighbour only says that an old version is recalled, and the device takes it for news")
	}
}
