package packaging

import (
	"path/filepath"
	"testing"

	"example.com/cairn/internal/testing/longtest"
)

// buildFor returns the program for a system and processor.
func buildFor(t *testing.T, system, processor string) string {
	program := filepath.Join(t.TempDir(), "cairn")
	output(t, "..", "env", "CGO_ENABLED=0", "GOOS="+system, "GOARCH="+processor, "go", "build", "-trimpath", "-o", program, "./cmd/cairn")
	return program
}

// A file of cmd/cairn that needs a device or the lab must say "//go:build linux".
func TestTheOfficesCommandsCompileForWindowsAndMacOS(t *testing.T) {
	longtest.Only(t, "builds all afresh")
	t.Parallel()
	buildFor(t, "windows", "amd64")
	buildFor(t, "darwin", "arm64")
}

func TestCodedPiecesAreTheSameOn32BitARM(t *testing.T) {
	longtest.Only(t, "needs qemu-user-static")
	t.Parallel()
	output(t, "..", "env", "CGO_ENABLED=0", "GOARCH=arm", "go", "test", "-trimpath", "-exec", "qemu-arm-static", "./internal/core/transport/erasure", "-run", "SameEverywhere")
}
