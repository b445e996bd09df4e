package fieldtest

import (
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestACrashDoesNotEndLikeAWrongFlag(t *testing.T) {
	t.Parallel()
	for name, crash := range map[string]func(*device){
		"abort": func(d *device) { d.check(d.node.Process.Signal(syscall.SIGABRT)) },
		"no memory": func(d *device) {
			d.check(unix.Prlimit(d.node.Process.Pid, unix.RLIMIT_DATA, &unix.Rlimit{Cur: 1 << 20, Max: 1 << 20}, nil))
			d.eventually("the node has run out of memory", func() bool {
				status, _ := d.call("PUT", "/v1/items/me/photo?queue=ok&wait=0", randomBody(250_000))
				return status == 0
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ada := newField(t).addDevice("ada", "flood")
			crash(ada)
			crashed := ada.node
			ada.node = nil
			if err := crashed.Wait(); err == nil || crashed.ProcessState.ExitCode() == 2 {
				t.Errorf("it ended with %v", crashed.ProcessState)
			}
		})
	}
}

func TestANodeMayStartBeforeItsInterfaceIsSetUp(t *testing.T) {
	t.Parallel()
	for _, mtu := range []string{"1400", "1000"} { // Linux turns IPv6 off below 1,280
		t.Run(mtu, func(t *testing.T) {
			t.Parallel()
			ada, bob := pair(t, func(d *device) { d.link("set", "dev", "radio0", "mtu", mtu) })
			ada.eventually("ada names the MTU", func() bool { return ada.blames("MTU of " + mtu) })
			ada.link("set", "dev", "radio0", "mtu", "1500")
			photo := randomBody(50_000)
			ada.saves("photo", photo)
			bob.reads("ada/photo", photo)
			ada.eventually("ada clears the interface", func() bool { return len(ada.interfaceRisks()) == 0 })
		})
	}
}
