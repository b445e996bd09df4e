package fieldtest

import (
	"os/exec"
	"strings"
	"testing"
)

func TestADeviceOn32BitARMWorksBesideOthers(t *testing.T) {
	t.Parallel()
	f := newField(t, "qemu-arm-static")
	f.run("nice", "env", "CGO_ENABLED=0", "GOARCH=arm", "go", "build", "-trimpath", "-o", f.path("cairn-arm"), "example.com/cairn/cmd/cairn")
	const lossPercent = 20 // so that bodies need coded pieces
	f.connect(lossPercent, [2]string{"ada", "arm"}, [2]string{"arm", "bob"})
	ada, arm, bob := f.addDevice("ada", "flood"), f.enroll("arm", "flood"), f.addDevice("bob", "flood")
	emulated := append([]string{"qemu-arm-static", f.path("cairn-arm")}, arm.nodeCommand()[1:]...)
	if said, _ := exec.CommandContext(t.Context(), emulated[0], append(emulated[1:], "--copy-budget", "2GB")...).CombinedOutput(); !strings.Contains(string(said), "at most 1073MB") {
		t.Errorf("a budget that 32 bits cannot count: %s", said)
	}
	arm.node = arm.start(emulated...)
	f.eventually("the emulated node answers", func() bool { return arm.status().Device == "arm" })
	theirs, own := randomBody(60_000), randomBody(60_000)
	ada.saves("map", theirs)
	arm.saves("map", own)
	arm.reads("ada/map", theirs)
	bob.reads("ada/map", theirs)
	bob.reads("arm/map", own)
}
