package fieldtest

import (
	"os"
	"testing"
)

func TestAFileWrittenOnAnEmptyDiskKeepsWhatWasSetByHand(t *testing.T) {
	f, base, aide := newPlacesField(t)
	put := func(args ...string) string { return base.cairn(append([]string{"put", "--wait", "1m"}, args...)...) }
	loseDisk := func() {
		base.killNode()
		f.check(os.RemoveAll(base.dataFolder()))
		base.startNode()
	}
	photo := f.file("photo.jpg", quayPhoto)
	put("roof", photo, "--place", atGate)
	put("home", photo, "--place", "none")
	put("moved", photo)
	put("flood", f.file("flood.geojson", floodLayer(0.015, 0)), "--place", atGate)
	put("captioned", photo, "--place", atGate, "--type", `image/jpeg; caption="north wall"`)

	f.connect(0)
	loseDisk()
	edits := map[string]string{
		"roof": quayPhoto + "cropped", "home": quayPhoto + "cropped", "flood": floodLayer(0.05, 0),
		"moved": photoAt("NE", [2]int32{537, 10}, [2]int32{98, 10}, false),
	}
	base.cairn("put", "roof", f.file("edit", quayPhoto+"draft"), "--queue", "--wait", "0")
	for name, body := range edits {
		base.cairn("put", name, f.file("edit", body), "--queue", "--wait", "0")
	}
	base.rejoins(aide)
	for name, body := range edits {
		aide.reads("base/"+name, body)
	}
	aide.expectNear(atGate, "captioned flood roof")
	aide.expectNear(atQuay, "flood")
	aide.expectNear("53.54,10.02", "flood")
	aide.expectNear(atMill, "moved")

	loseDisk()
	base.expectSaid(put("captioned", f.file("photo.jpg", quayPhoto+"cropped")), "Its place stays")
	base.expectSaid(base.cairn("get", "me/captioned", "--json"), "north wall")
	loseDisk()
	base.saves("roof", quayPhoto)
	base.expectNear(atGate, "captioned flood roof")
}
