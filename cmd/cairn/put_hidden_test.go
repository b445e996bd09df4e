package main

import "testing"

func TestAFolderIsPutWithoutUnfinishedDownloads(t *testing.T) {
	for name, want := range map[string]bool{"map.pdf.crdownload": true, "map.pdf.part": true, "map.pdf.partial": true, "map.part1.pdf": false} {
		if isHidden(name) != want {
			t.Errorf("%s is skipped: %v", name, !want)
		}
	}
}
