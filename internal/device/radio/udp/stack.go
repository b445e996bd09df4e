package udp

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// maxStations is the most that Linux keeps of an ad hoc network. It drops the frames of any other sender.
const maxStations = 128

// stack is an interface's place among those that Linux has stacked, such as a bridge over batman-adv over a radio.
// Cairn does its own relaying, so it needs a broadcast that goes one hop.
type stack struct {
	bridge string // of which it is a port
	router string // the batman-adv interface that it is, or lies over
	radios []wifi // that it is, or lies over; with a router, only those beneath that
}

func readStack(name string) (s stack) {
	if port, err := os.Readlink(interfaces + name + "/brport/bridge"); err == nil {
		s.bridge = filepath.Base(port)
	}
	all := withLower(name)
	if at := slices.IndexFunc(all, isRouter); at >= 0 {
		s.router, all = all[at], withLower(all[at])
	}
	for _, name := range all {
		if isWiFi(name) {
			s.radios = append(s.radios, readWiFi(name))
		}
	}
	return s
}

// withLower returns an interface and all beneath it.
func withLower(name string) []string {
	all := []string{name}
	entries, _ := os.ReadDir(interfaces + name)
	for _, entry := range entries {
		if lower, is := strings.CutPrefix(entry.Name(), "lower_"); is {
			all = append(all, withLower(lower)...)
		}
	}
	return all
}

func isWiFi(name string) bool {
	_, err := os.Stat(interfaces + name + "/phy80211")
	return err == nil
}

// isRouter asks for the driver's name, since sysfs gives batman-adv no type.
func isRouter(name string) bool {
	fd, err := unix.Socket(unix.AF_INET6, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	info, err := unix.IoctlGetEthtoolDrvinfo(fd, name)
	return err == nil && unix.ByteSliceToString(info.Driver[:]) == "B.A.T.M.A.N. advanced"
}

// problems has a sentence for each setting that repeats frames, or keeps them from the named interface.
func (s stack) problems(name string) (problems []string) {
	say := func(name, format string, args ...any) { problems = append(problems, blame(name, format, args...)) }
	const floods = "so every frame is repeated across the whole mesh, which fills its air and makes far devices look like neighbours."
	if s.bridge != "" {
		say(name, "is a port of the bridge %s, which takes all that it hears. Take it out of that, or give the node --interface %[1]s.", s.bridge)
	}
	if s.router != "" {
		var flags []string
		for _, w := range s.radios {
			flags = append(flags, "--interface "+w.name)
		}
		say(name, "sends through batman-adv (%s), %s Run the node on the radio beneath it: %s.", s.router, floods, cmp.Or(strings.Join(flags, " or "), "this computer has none"))
	}
	for _, w := range s.radios {
		if w.forwards {
			say(w.name, "forwards for its 802.11s mesh, %s Set mesh_fwding to 0 on every radio, and leave routing to batman-adv.", floods)
		}
		if w.mode == unix.NL80211_IFTYPE_ADHOC && w.stations >= maxStations {
			say(w.name, "knows %d stations, the most that Linux keeps of an ad hoc network, and hears no other device. "+
				"Move away from the crowd, or have idle devices switched off: a station is forgotten after a minute of silence.", w.stations)
		}
		if w.maxPeers > 0 && w.stations >= w.maxPeers {
			say(w.name, "has reached its limit of %d mesh peers, and hears no other device. Raise mesh_max_peer_links.", w.maxPeers)
		}
	}
	return problems
}

// blame begins a sentence with an interface.
func blame(name, format string, args ...any) string {
	return "Interface " + name + " " + fmt.Sprintf(format, args...)
}
