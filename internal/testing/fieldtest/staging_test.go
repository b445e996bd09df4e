package fieldtest

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"example.com/cairn/internal/device/api/schema"
)

func TestAMemberThatIsOutIsNotTakenForAMistypedOneAfterARestart(t *testing.T) {
	t.Parallel()
	f := newField(t)
	ada, bo := f.addDevice("ada", "flood"), f.addDevice("bo", "flood")
	f.together([]*device{ada, bo})
	f.eventually("they are a group", func() bool { return slices.Contains(ada.status().Group, "bo") })
	f.together()
	ada.restart()
	if said := ada.exitsWith(3, "crew", "me", "bo", "bob", "--wait", "0"); !strings.Contains(said, "bo (SILENT), bob (NEVER HEARD OF") {
		t.Error(said)
	}
	ada.exitsWith(0, "ls", "--owner", "bo", "--empty-ok")
}

func TestAKeepIsNotCompleteWhileTheCatalogMayLackItems(t *testing.T) {
	t.Parallel()
	f := newField(t)
	base, aide, ada := f.addDevice("base", "flood"), f.addDevice("aide", "flood"), f.addDevice("ada", "flood")
	f.together([]*device{base, aide, ada})
	base.saves("maps/north", "a map")
	ada.exitsWith(0, "keep", "maps/", "--wait", "1m")
	f.together([]*device{base, aide})
	base.saves("maps/south", "another")
	ada.restart()
	ada.exitsWith(0, "keep", "maps/", "--wait", "1s") // alone, it has all that it can know of

	// It hears base, which does not hear it ask for the news.
	f.run("ip", "netns", "exec", f.air, "nft", "add", "rule", "bridge", "air", "carry", "iifname", "base", "oifname", "ada", "accept")
	f.eventually("ada hears base", func() bool { return ada.status().Hearing != schema.HearingNothing })
	for _, flags := range [][]string{nil, {"--group"}} {
		if said := ada.exitsWith(3, append([]string{"keep", "maps/", "--wait", "1s"}, flags...)...); !strings.Contains(said, "is behind") {
			t.Error(said)
		}
	}
	f.together([]*device{base, aide, ada})
	if said := ada.exitsWith(0, "keep", "maps/", "--wait", "1m"); !strings.Contains(said, "2 of 2 items here") {
		t.Error(said)
	}
}

// restart ends the node as a shutdown does, and starts it again.
func (d *device) restart(under ...string) {
	d.check(d.node.Process.Signal(syscall.SIGTERM))
	d.check(unix.Waitid(unix.P_PID, d.node.Process.Pid, new(unix.Siginfo), unix.WEXITED|unix.WNOWAIT, nil))
	d.startNode(under...)
}
