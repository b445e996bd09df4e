package main

import (
	"testing"

	"example.com/cairn/client"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/archive"
)

func TestALaterVersionOfWhatTheLastReleaseRestoredIsRefused(t *testing.T) { // bug 3264
	const restored, edited = 1 << 40, 1 << 41
	edit := item.Commit{Owner: "ada", Name: "n", Version: edited, Line: 2, Mark: 1, Parent: restored, Ancestry: []item.Ancestor{{Line: 1, Last: restored}}}
	for name, old := range map[string]string{"records/victim/1": "records/victim/1 (2)", "records/victim/1/@ada/found": "records/victim/1 (2)/@post/found"} {
		r := &restorer{ownRestored: map[string][]client.Item{withoutNumbers(old): {{Name: old, SameAs: &client.SameAs{Version: restored}}}}}
		if !r.wasRestoredUnderOldName("new", archive.Entry{Name: name, Version: edited, Commit: edit.Append(nil)}) {
			t.Errorf("%s would stand beside %s", name, old)
		}
	}
}
