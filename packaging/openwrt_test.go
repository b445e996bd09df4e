package packaging

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// procd stands in for OpenWrt's functions, and df for the mounts. It prints "started" if the service is given an instance.
const procd = `
config_load() { :; }; config_list_foreach() { :; }; procd_set_param() { :; }; procd_open_instance() { :; }
procd_close_instance() { echo started; }
config_get() { case $3 in interface) interface=mesh0 ;; identity) identity=$PWD/identity ;; data) data=$PWD/stick/cairn ;; esac; }
df() { printf 'Filesystem Blocks Used Available Capacity Mounted on\n/dev/x 9 1 8 11%% %s\n' "$mounted"; }
chown() { return $read_only; }
. "$0"
[ -n "$STOP" ] || echo "a reboot does not stop it"
start_service
`

func TestOpenWrtsServiceWaitsForItsDisk(t *testing.T) { // bugs 3125, 3126
	router := t.TempDir()
	script, err := filepath.Abs("openwrt/cairn.init")
	if err != nil {
		t.Fatal(err)
	}
	output(t, router, "touch", "identity")
	for _, start := range []struct{ settings, want string }{
		{"mounted='/mnt/my stick' read_only=0", "started"},
		{"mounted=/overlay read_only=0", "cairn: not started"},
		{"mounted='/mnt/my stick' read_only=1", "started"},
	} {
		if err := os.RemoveAll(filepath.Join(router, "stick")); err != nil {
			t.Fatal(err)
		}
		said, _ := run(t, router, "sh", "-c", "exec 2>&1;"+start.settings+procd, script)
		if _, missing := os.Stat(filepath.Join(router, "stick")); !strings.HasPrefix(said, start.want) || (missing == nil) != (start.want == "started") {
			t.Errorf("with %s it says %q, and of its folder: %v", start.settings, said, missing)
		}
	}
}
