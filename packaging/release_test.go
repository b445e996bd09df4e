package packaging

import (
	"debug/elf"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"example.com/cairn/internal/testing/longtest"
)

func run(t *testing.T, dir, program string, args ...string) (string, error) {
	var log strings.Builder
	command := exec.CommandContext(t.Context(), program, args...)
	command.Dir, command.Stderr = dir, &log
	out, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w\n%s", command, err, &log)
	}
	return string(out), err
}

func output(t *testing.T, dir, program string, args ...string) string {
	t.Helper()
	out, err := run(t, dir, program, args...)
	if err != nil {
		t.Fatal(err)
	}
	return out
}

func onlyFile(t *testing.T, dir, pattern string) string {
	t.Helper()
	found, err := filepath.Glob(filepath.Join(dir, pattern))
	if len(found) != 1 {
		t.Fatalf("%s matches %q: %v", pattern, found, err)
	}
	return found[0]
}

func TestReleaseRunsTheDemo(t *testing.T) {
	longtest.Only(t, "needs dpkg-deb, lintian, systemd-analyze and qemu-user-static")
	t.Parallel()
	dist := t.TempDir()
	output(t, ".", "./release.sh", dist)
	output(t, dist, "sha256sum", "--check", "SHA256SUMS")

	machines := map[string]elf.Machine{"amd64": elf.EM_X86_64, "arm64": elf.EM_AARCH64}
	for arch, processor := range map[string]string{"amd64": "x86_64", "arm64": "aarch64"} {
		t.Run(arch, func(t *testing.T) {
			t.Parallel()
			root := t.TempDir()
			output(t, root, "tar", "-xzf", onlyFile(t, dist, "*_"+arch+".tar.gz"))
			output(t, root, "dpkg-deb", "--extract", onlyFile(t, dist, "*_"+arch+".deb"), root)
			program := onlyFile(t, root, "usr/bin/cairn")
			output(t, root, "cmp", program, onlyFile(t, root, "cairn_*/cairn"))
			output(t, root, "systemd-analyze", "verify", "--root", root, "--recursive-errors=no", "--man=no", "cairn@wlan0.service", "cairn-radio@wlan0.service")
			if complaints, err := run(t, root, "lintian", "--fail-on", "error,warning", onlyFile(t, dist, "*_"+arch+".deb")); err != nil {
				t.Error(complaints, err)
			}
			output(t, root, "cmp", program, unpackIPK(t, dist, map[string]string{"amd64": "x86_64", "arm64": "aarch64_cortex-a72"}[arch]))
			file, err := elf.Open(program)
			if err != nil || file.Machine != machines[arch] || file.Section(".interp") != nil {
				t.Fatalf("%s is no static program for %s: %v", program, arch, err)
			}
			if file.Close(); arch == runtime.GOARCH {
				expectDemo(t, arch, program)
			} else {
				expectDemo(t, arch, append(emulator(t, processor), program)...)
			}
		})
	}
}

// unpackIPK returns the program in OpenWrt's package for a processor.
func unpackIPK(t *testing.T, dist, processor string) string {
	root := t.TempDir()
	for _, archive := range []string{onlyFile(t, dist, "*_"+processor+".ipk"), "control.tar.gz", "data.tar.gz"} {
		output(t, root, "tar", "-xzf", archive)
	}
	output(t, root, "grep", "-x", "Architecture: "+processor, "control")
	output(t, root, "test", "-x", "postinst", "-a", "-x", "etc/init.d/cairn", "-a", "-s", "etc/config/cairn")
	onlyFile(t, root, "usr/share/nftables.d/chain-pre/input/*.nft")
	return onlyFile(t, root, "usr/bin/cairn")
}

// emulator returns a command that runs another processor's program, and those that it starts.
// The kernel is told of QEMU only inside a user namespace, which needs Linux 6.7.
func emulator(t *testing.T, processor string) []string {
	const folder = "/proc/sys/fs/binfmt_misc"
	script := fmt.Sprintf(`mount -t binfmt_misc none %s && cat /usr/lib/binfmt.d/qemu-%s.conf >%[1]s/register && exec "$@"`, folder, processor)
	if out, err := exec.Command("unshare", "-rm", "mount", "-t", "binfmt_misc", "none", folder).CombinedOutput(); err != nil {
		t.Skipf("no private binfmt_misc: %v: %s", err, out)
	}
	return []string{"unshare", "-rm", "sh", "-c", script, "sh"}
}

// expectDemo runs a command's demo outside the checkout, and returns the version that it gives.
func expectDemo(t *testing.T, arch string, command ...string) string {
	t.Helper()
	elsewhere := t.TempDir()
	var build struct{ Version, Platform string }
	var report struct {
		Build             string
		Reads, Violations int
		Void              bool
	}
	for into, args := range map[any]string{&build: "version --json", &report: "lab demo --crews 2 --seconds 5 --out run --json"} {
		out, err := run(t, elsewhere, command[0], slices.Concat(command[1:], strings.Fields(args))...)
		// Whether a run is void depends on how busy the machine is.
		if unread := json.Unmarshal([]byte(out), into); unread != nil || err != nil && !report.Void {
			t.Fatal(unread, err)
		}
	}
	if !strings.HasPrefix(build.Version, "v") || build.Platform != "linux/"+arch || report.Build != build.Version || report.Reads == 0 || report.Violations > 0 {
		t.Errorf("%s is %+v and reports %+v", command, build, report)
	}
	return build.Version
}
