package fieldtest

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
)

// procd stands in for the functions that OpenWrt gives a service's script, and prints the command that it would run.
const procd = `
config_load() { :; }
config_get() { eval "$1=\${option_$3:-${4:-}}"; }
config_list_foreach() { "$3" --copy-budget=200MB; }
chown() { :; }
procd_open_instance() { :; }
procd_set_param() { [ "$1" != command ] || { shift; line=$*; }; }
procd_append_param() { line="$line $2"; }
procd_close_instance() { echo "$line"; }
`

// OpenWrt itself is not run. The package's own files are, on a radio that is left as it leaves one beneath a mesh.
func TestOpenWrtsServiceAndFirewallRuleLetADeviceWork(t *testing.T) {
	t.Parallel()
	f := newField(t)
	files, err := filepath.Abs("../../../packaging/openwrt")
	f.check(err)
	f.connect(0, [2]string{"ada", "bob"})
	ada, bob := f.enroll("ada", "flood"), f.addDevice("bob", "flood")
	ada.inside("cd /proc/sys/net/ipv6/conf/radio0; echo 1 >disable_ipv6; echo 1 >addr_gen_mode")
	f.feed(fmt.Sprintf("table inet fw4 {\nchain input {\ntype filter hook input priority 0; policy drop;\niif lo accept\ninclude %q\n}\n}\n", files+"/cairn.nft"),
		"ip", "netns", "exec", ada.namespace, "nft", "-f", "-")
	command := strings.Fields(f.run("ip", "netns", "exec", ada.namespace, "env", "option_interface=radio0", "option_identity="+f.path("ada.id"),
		"option_data="+f.path("ada.data"), "sh", "-c", procd+". "+files+"/cairn.init; start_service"))
	if command[0] != "/usr/bin/cairn" || command[len(command)-1] != "--copy-budget=200MB" {
		t.Fatalf("it would run %q", command)
	}
	ada.node = ada.start(append([]string{f.path("cairn")}, command[1:]...)...)
	ada.saves("hazard", "gas")
	bob.reads("ada/hazard", "gas")
}

func TestOpenWrtsFirewallRulesLetADeviceFindItsBase(t *testing.T) {
	t.Parallel()
	f := newField(t)
	rules, err := filepath.Abs("../../../packaging/openwrt/cairn.nft")
	f.check(err)
	// OpenWrt itself lets in the rest of a connection, and the search for neighbours.
	firewall := fmt.Sprintf("table inet fw4 {\nchain input {\ntype filter hook input priority 0; policy drop;\niif lo accept\ninclude %q\n"+
		"tcp flags & (syn | ack) != syn accept\nmeta l4proto ipv6-icmp accept\n}\n}\n", rules)
	for family, hosts := range map[string][2]int{"four": {1, 2}, "six": {0, 0}} {
		camp, pair := f.addLAN(), []*device{f.enroll("base-"+family, "flood"), f.enroll("van-"+family, "flood")}
		for i, d := range pair {
			f.feed(firewall, "ip", "netns", "exec", d.namespace, "nft", "-f", "-")
			d.radio = []string{"--lan", "lan0", "--copy-budget", fmt.Sprint(2-i, "GB")}
			camp.plug(d, hosts[i])
			d.startNode()
		}
		pair[1].awaitBase(pair[0])
		pair[1].saves("hazard", "gas")
	}
}
