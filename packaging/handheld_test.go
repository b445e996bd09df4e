package packaging

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/testing/longtest"
)

// TestAHandheldRejoinsByItself boots Debian under emulation, with its Linux 6.12, systemd, NetworkManager
// and Wi-Fi stack. Only the radios are simulated. testdata/handheld.sh has the story.
func TestAHandheldRejoinsByItself(t *testing.T) {
	longtest.Only(t, "needs root, Debian's packages, mmdebstrap and qemu-system-x86")
	t.Parallel()
	const packages = "linux-image-6.12-amd64,systemd-sysv,udev,dbus,iw,iproute2,rfkill,network-manager,wpasupplicant"
	const unit = "[Unit]\nAfter=NetworkManager.service\n[Service]\nExecStart=/root/handheld.sh\nStandardOutput=file:/dev/ttyS0\n"
	work := t.TempDir()
	root := filepath.Join(work, "root")
	output(t, ".", "./release.sh", work)
	output(t, work, "mmdebstrap", "--variant=essential", "--architectures=amd64", "--include="+packages, "bookworm", root)
	output(t, ".", "cp", "testdata/handheld.sh", "testdata/crowd.pl", root+"/root")
	output(t, work, "cp", onlyFile(t, work, "*_amd64.deb"), root+"/root/cairn.deb")
	if err := os.WriteFile(root+"/etc/systemd/system/handheld.service", []byte(unit), 0o644); err != nil {
		t.Fatal(err)
	}
	output(t, work, "mke2fs", "-q", "-t", "ext4", "-d", root, "disk", "2G")

	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Minute)
	defer cancel()
	console, err := exec.CommandContext(ctx, "qemu-system-x86_64", "-accel", "tcg", "-cpu", "max", "-smp", "2", "-m", "1G", "-nographic", "-nic", "none",
		"-kernel", root+"/vmlinuz", "-initrd", root+"/initrd.img", "-drive", "file="+work+"/disk,format=raw,if=virtio",
		"-append", "root=/dev/vda rw quiet panic=0 systemd.wants=handheld.service").CombinedOutput()
	if err != nil || !strings.Contains(string(console), "ALL PASSED") {
		t.Fatalf("%v\n%s", err, console)
	}
	t.Log(strings.Join(regexp.MustCompile(`(?m)^(  after|PASSED).*\n`).FindAllString(string(console), -1), ""))
}
