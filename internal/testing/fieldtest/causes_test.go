package fieldtest

import (
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"
)

// inside runs a shell command in the device's namespace. $AIR is the bridge's.
func (d *device) inside(script string) {
	d.Helper()
	d.run("ip", "netns", "exec", d.namespace, "env", "AIR="+d.air, "sh", "-ec", script)
}

// interfaceRisks returns the risks that name the device's interface.
func (d *device) interfaceRisks() []string {
	return slices.DeleteFunc(d.status().Risks, func(risk string) bool { return !strings.Contains(risk, "radio0") })
}

const loseRoute = "ip -6 route delete multicast ff00::/8 dev radio0 table local"

func firewall(hook string) string {
	return fmt.Sprintf("nft 'table inet wall { chain frames { type filter hook %s priority 0; udp dport 7440 drop; }; }'", hook)
}

func TestStatusAndRequestsNameWhatCutsADeviceOff(t *testing.T) {
	t.Parallel()
	const (
		down, up = "ip link set radio0 down;", "ip link set radio0 up;"
		settings = "/proc/sys/net/ipv6/conf/radio0/"
	)
	for name, fault := range map[string]struct{ begin, end, cause string }{
		"down":       {down, up, "is down"},
		"carrier":    {"ip -n $AIR link set dev ada down", "ip -n $AIR link set dev ada up", "has no carrier"},
		"dormant":    {down + "ip link set radio0 mode dormant;" + up, down + "ip link set radio0 mode default;" + up, "is dormant"},
		"IPv6 off":   {"echo 1 >" + settings + "disable_ipv6", "echo 0 >" + settings + "disable_ipv6", "IPv6 switched off"},
		"no address": {"ip -6 address flush dev radio0", down + up, "no link-local IPv6 address"},
		"no route":   {loseRoute, down + up, "no route for multicast"},
		"twin address": {
			"ip -n $AIR address add fe80::ff:fe00:1/64 dev air nodad;" + down + "ip link set radio0 address 02:00:00:00:00:01;" + up,
			down + "ip link set radio0 address 02:00:00:00:00:02;" + up, "duplicate",
		},
		"in a bridge":     {"ip link add lan up type bridge; ip link set radio0 master lan", "ip link delete lan", "port of the bridge lan"},
		"small MTU":       {"ip link set radio0 mtu 1280", "ip link set radio0 mtu 1500", "MTU of 1280"},
		"firewall out":    {firewall("output"), "nft flush ruleset", "a firewall refuses them"},
		"firewall in":     {firewall("input"), "nft flush ruleset", "a firewall drops them"},
		"full queue":      {"tc qdisc add dev radio0 root pfifo limit 0", "tc qdisc delete dev radio0 root", "its queue is full"},
		"stalled queue":   {"tc qdisc add dev radio0 root tbf rate 64bit burst 1600 limit 100000", "tc qdisc delete dev radio0 root", "has held one frame"},
		"dropping driver": {"ip -n $AIR link set dev ada mtu 68", "ip -n $AIR link set dev ada mtu 1500", "in its driver"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newField(t, "tc")
			f.connect(0, [2]string{"ada", "bob"})
			ada, bob := f.addDevice("ada", "flood"), f.addDevice("bob", "flood")
			ada.saves("before", "x")
			ada.inside(fault.begin)
			began := time.Now()
			f.eventually("ada names this cause and no other", func() bool {
				blames := ada.interfaceRisks()
				return len(blames) == 1 && strings.Contains(blames[0], fault.cause)
			})
			t.Logf("after %.0f s: %s", time.Since(began).Seconds(), ada.interfaceRisks())
			if status, answer := ada.call("GET", "/v1/items/bob/unknown?min=0&wait=0", ""); status != http.StatusServiceUnavailable || !strings.Contains(answer, fault.cause) {
				t.Errorf("a read: %d %s", status, answer)
			}
			if blames := bob.interfaceRisks(); len(blames) > 0 {
				t.Errorf("bob's interface is sound, but: %s", blames)
			}
			ada.inside(fault.end)
			photo := randomBody(50_000)
			bob.saves("photo", photo)
			ada.reads("bob/photo", photo)
			f.eventually("ada clears the interface", func() bool { return len(ada.interfaceRisks()) == 0 })
		})
	}
}

func TestLargeFramesThatAreLostOnTheWayAreNamed(t *testing.T) {
	t.Parallel()
	f := newField(t)
	f.connect(0, [2]string{"ada", "bob"})
	ada, bob := f.addDevice("ada", "flood"), f.addDevice("bob", "flood")
	f.run("ip", "netns", "exec", f.air, "nft", "insert rule bridge air carry meta length > 1000 drop")
	ada.saves("note", "x")
	if status, answer := ada.call("PUT", "/v1/items/me/photo", randomBody(50_000)); status != http.StatusGatewayTimeout {
		t.Fatalf("%d %s", status, answer)
	}
	f.eventually("bob names the cause", func() bool { return strings.Contains(fmt.Sprint(bob.interfaceRisks()), "large frames") })
	t.Log(bob.interfaceRisks())
	f.connect(0, [2]string{"ada", "bob"})
	ada.saves("photo", randomBody(50_000))
	f.eventually("bob clears it", func() bool { return len(bob.interfaceRisks()) == 0 })
}

func TestAWriteIsToldThatTheInterfaceIsDown(t *testing.T) {
	t.Parallel()
	f := newField(t)
	ada := f.enroll("ada", "flood")
	ada.link("set", "dev", "radio0", "down")
	ada.startNode()
	if status, answer := ada.call("PUT", "/v1/items/me/note", "x"); status != http.StatusServiceUnavailable || !strings.Contains(answer, "radio0 is down") {
		t.Errorf("%d %s", status, answer)
	}
}

func TestTheChannelsRealRateIsMeasured(t *testing.T) {
	t.Parallel()
	f := newField(t, "tc")
	f.connect(0, [2]string{"ada", "bob"})
	ada, _ := f.addDevice("ada", "flood"), f.addDevice("bob", "flood")
	for _, step := range []struct{ real, want int }{{1_000_000, 1_000_000}, {200_000, 200_000}, {100_000_000, 2_000_000}} {
		ada.inside(strings.Join(limit("radio0", fmt.Sprint(step.real, "bit")), " "))
		f.eventually(fmt.Sprint("ada measures ", step.want), func() bool {
			ada.call("PUT", "/v1/items/me/photo?wait=20s", randomBody(100_000))
			rate := ada.status().BitsPerSecond
			t.Logf("%d bit/s measured as %d", step.real, rate)
			return rate > step.want*9/10 && rate < step.want*11/10
		})
		f.eventually("only a rate under 250 kbit/s is a risk", func() bool {
			return strings.Contains(fmt.Sprint(ada.interfaceRisks()), "measured rate") == (step.want < 250_000)
		})
	}
}

func TestTooLowARateIsRefused(t *testing.T) {
	t.Parallel()
	ada := newField(t).enroll("ada", "flood")
	command := slices.Concat([]string{"netns", "exec", ada.namespace}, ada.nodeCommand(), []string{"--bit-rate", "249999"})
	node := exec.CommandContext(t.Context(), "ip", command...)
	if output, _ := node.CombinedOutput(); node.ProcessState.ExitCode() != 2 || !strings.Contains(string(output), "250000") {
		t.Errorf("%v: %s", node.ProcessState, output)
	}
}
