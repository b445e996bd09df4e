package api

import (
	"slices"
	"testing"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/node"
)

func TestAnExportNamesTheLinksThatAreDown(t *testing.T) { // bug 3255
	link := func(device, address string, working, lan bool) node.LinkStatus {
		return node.LinkStatus{UplinkStatus: core.UplinkStatus{Device: device, Working: working, LAN: lan}, Address: address}
	}
	status := node.Status{Links: []node.LinkStatus{
		link("north", "", false, false), link("south", "", true, false), link("", "east:7441", false, false),
		link("south", "", false, false), link("left camp", "", false, true),
	}}
	if got := exportOrder(status).LinksDown; !slices.Equal(got, []string{"north", "east:7441"}) {
		t.Errorf("it names %q", got)
	}
}
