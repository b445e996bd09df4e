package search

import (
	"testing"

	"example.com/cairn/internal/knownbug"
)

// A change to the node may redraw these seeds, so a pass proves no fix.

func TestADisplacedVersionThatIsDamagedBesideATwinIsRepaired(t *testing.T) {
	judge := knownbug.Expect(t, 1331, "^survives/displaced-on-one-disk at .*, item 0:")
	for _, f := range (Search{First: 52202551, Seeds: 1, Order: true, Workers: 1}).Run(t.Context()).Failures {
		for _, finding := range f.Findings {
			judge.Error(finding)
		}
	}
}

func TestATwinsEarlierWriteIsNotOnTopUnflagged(t *testing.T) {
	searchWidely(knownbug.Expect(t, 1332, "survives/conflict-untold at .*, item 3:"), Search{First: 53008800, Seeds: 1})
}
