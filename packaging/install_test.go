package packaging

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/mod/module"
	"golang.org/x/mod/zip"

	"example.com/cairn/internal/longtest"
)

// installOffline has the Go command take dependencies from this machine's cache, and returns where cairn will be.
func installOffline(t *testing.T) (program string) {
	longtest.Only(t, "builds the last commit afresh")
	output(t, ".", "go", "mod", "download")
	bin, cache := t.TempDir(), strings.TrimSpace(output(t, ".", "go", "env", "GOMODCACHE"))
	for name, value := range map[string]string{
		"GOBIN": bin, "GOMODCACHE": t.TempDir(), "GOFLAGS": "-modcacherw",
		"GOPROXY": "file://" + cache + "/cache/download", "GONOPROXY": "none", "GOSUMDB": "off",
	} {
		t.Setenv(name, value)
	}
	return filepath.Join(bin, "cairn")
}

func TestInstallFromAGitURL(t *testing.T) {
	program, work := installOffline(t), t.TempDir()
	output(t, work, "git", "clone", "file://"+checkout(t), "cairn")
	output(t, work, "go", "install", "-C", "cairn", "./cmd/cairn")
	if err := os.RemoveAll(filepath.Join(work, "cairn")); err != nil {
		t.Fatal(err)
	}
	version := expectDemo(t, runtime.GOARCH, program)
	commit := strings.TrimSpace(output(t, ".", "git", "rev-parse", "--short=12", "HEAD"))
	if module.IsPseudoVersion(version) && !strings.HasSuffix(version, commit) {
		t.Errorf("commit %s calls itself %s", commit, version)
	}
}

// A replace directive, a file name that a module may not have or an embedded file that git lacks would fail here.
func TestInstallAsAPublishedModule(t *testing.T) {
	published := module.Version{Path: "example.com/cairn", Version: "v0.0.1"}
	program, proxy := installOffline(t), t.TempDir()
	var archive bytes.Buffer
	versions := filepath.Join(proxy, published.Path, "@v")
	if err := errors.Join(zip.CreateFromVCS(&archive, published, checkout(t), "HEAD", ""), os.MkdirAll(versions, 0o700)); err != nil {
		t.Fatal(err)
	}
	for name, content := range map[string]string{
		"list":                      published.Version,
		published.Version + ".info": `{"Version": "` + published.Version + `"}`,
		published.Version + ".mod":  output(t, ".", "git", "show", "HEAD:go.mod"),
		published.Version + ".zip":  archive.String(),
	} {
		if err := os.WriteFile(filepath.Join(versions, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	t.Setenv("GOPROXY", "file://"+proxy+","+os.Getenv("GOPROXY"))
	output(t, t.TempDir(), "go", "install", published.Path+"/cmd/cairn@latest")
	if version := expectDemo(t, runtime.GOARCH, program); version != published.Version {
		t.Errorf("%s calls itself %s", published, version)
	}
}

func checkout(t *testing.T) string {
	return strings.TrimSpace(output(t, ".", "git", "rev-parse", "--show-toplevel"))
}
