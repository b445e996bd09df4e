package packaging

import (
	"debug/elf"
	"encoding/json"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"example.com/cairn/internal/longtest"
)

func output(t *testing.T, dir, program string, args ...string) string {
	t.Helper()
	var log strings.Builder
	command := exec.CommandContext(t.Context(), program, args...)
	command.Dir, command.Stderr = dir, &log
	out, err := command.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, &log)
	}
	return string(out)
}

func onlyFile(t *testing.T, dir, pattern string) string {
	t.Helper()
	found, err := filepath.Glob(filepath.Join(dir, pattern))
	if len(found) != 1 {
		t.Fatalf("%s matches %q: %v", pattern, found, err)
	}
	return found[0]
}

func TestEveryWayOfInstallingRunsTheDemo(t *testing.T) {
	longtest.Only(t, "needs dpkg-deb")
	dist, installed := t.TempDir(), t.TempDir()
	output(t, ".", "./release.sh", dist)
	output(t, dist, "sha256sum", "--check", "SHA256SUMS")
	t.Setenv("GOBIN", installed)
	output(t, "..", "go", "install", "-buildvcs=true", "./cmd/cairn")
	native := []string{filepath.Join(installed, "cairn")}

	for arch, machine := range map[string]elf.Machine{"amd64": elf.EM_X86_64, "arm64": elf.EM_AARCH64} {
		root := t.TempDir()
		output(t, root, "tar", "-xzf", onlyFile(t, dist, "*_"+arch+".tar.gz"))
		output(t, root, "dpkg-deb", "--extract", onlyFile(t, dist, "*_"+arch+".deb"), root)
		onlyFile(t, root, "usr/lib/systemd/system/cairn@.service")
		for _, program := range []string{onlyFile(t, root, "cairn_*/cairn"), onlyFile(t, root, "usr/bin/cairn")} {
			file, err := elf.Open(program)
			if err != nil || file.Machine != machine || file.Section(".interp") != nil {
				t.Fatalf("%s is no static program for %s: %v", program, arch, err)
			}
			if file.Close(); arch == runtime.GOARCH {
				native = append(native, program)
			}
		}
	}

	for _, program := range native {
		elsewhere := t.TempDir()
		var build struct{ Version string }
		var report struct {
			Build string
			Reads int
		}
		for into, args := range map[any]string{&build: "version --json", &report: "lab demo --crews 2 --seconds 5 --out run --json"} {
			if err := json.Unmarshal([]byte(output(t, elsewhere, program, strings.Fields(args)...)), into); err != nil {
				t.Fatal(err)
			}
		}
		if !strings.HasPrefix(build.Version, "v") || report.Build != build.Version || report.Reads == 0 {
			t.Errorf("%s is %+v and reports %+v", program, build, report)
		}
	}
}
