package fieldtest

import (
	"strings"
	"testing"
	"time"
)

func TestAWriteDoesNotWaitBehindAnotherProgramsPackets(t *testing.T) {
	t.Parallel()
	f := newField(t, "tc", "bash")
	f.connect(0, [2]string{"ada", "bob"})
	ada, bob := f.addDevice("ada", "flood"), f.addDevice("bob", "flood")
	ada.saves("before", "x")
	bob.inside("ip address add fd00::2/64 dev radio0 nodad")
	ada.inside("ip address add fd00::1/64 dev radio0 nodad;" +
		"tc qdisc add dev radio0 root handle 1: tbf rate 2mbit burst 3000 limit 1500000; tc qdisc add dev radio0 parent 1:1 pfifo_fast")
	bob.inside("nft 'table inet sink { chain upload { type filter hook input priority 0; udp dport 9000 drop; }; }'")
	ada.start("bash", "-c", "exec dd if=/dev/zero bs=1400 status=none >/dev/udp/fd00::2/9000")
	f.eventually("the upload waits in the queue", func() bool {
		return !strings.Contains(f.run("tc", "-n", ada.namespace, "-s", "qdisc", "show", "dev", "radio0"), "backlog 0b")
	})
	if status, answer := ada.call("PUT", "/v1/items/me/record", randomBody(50_000)); status/100 != 2 {
		t.Errorf("%d %s", status, answer)
	}
}

func TestALostRouteIsNotBlamedOnAFirewall(t *testing.T) {
	t.Parallel()
	f := newField(t)
	f.connect(0, [2]string{"ada", "bob"})
	ada, _ := f.addDevice("ada", "flood"), f.addDevice("bob", "flood")
	ada.saves("before", "x")
	ada.inside(loseRoute)
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) { // longer than the diagnosis looks back
		if ada.blames("firewall drops") {
			t.Fatal(ada.interfaceRisks())
		}
	}
}
