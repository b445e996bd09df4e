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

	"example.com/cairn/internal/testing/longtest"
)

// install runs go install with dependencies from this machine's cache, after any proxies, and returns where cairn is.
func install(t *testing.T, dir, what string, proxies ...string) (program string) {
	output(t, ".", "go", "mod", "download")
	bin, cache := t.TempDir(), strings.TrimSpace(output(t, ".", "go", "env", "GOMODCACHE"))
	proxies = append(proxies, "file://"+cache+"/cache/download")
	output(t, dir, "env", "GOBIN="+bin, "GOMODCACHE="+t.TempDir(), "GOFLAGS=-modcacherw",
		"GOPROXY="+strings.Join(proxies, ","), "GONOPROXY=none", "GOSUMDB=off", "go", "install", what)
	return filepath.Join(bin, "cairn")
}

func TestInstallFromAGitURL(t *testing.T) {
	longtest.Only(t, "builds the last commit afresh")
	t.Parallel()
	work := t.TempDir()
	output(t, work, "git", "clone", "file://"+checkout(t), "cairn")
	program := install(t, filepath.Join(work, "cairn"), "./cmd/cairn")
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
	longtest.Only(t, "builds the last commit afresh")
	t.Parallel()
	published := module.Version{Path: "example.com/cairn", Version: "v0.0.1"}
	proxy := t.TempDir()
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
	program := install(t, t.TempDir(), published.Path+"/cmd/cairn@latest", "file://"+proxy)
	if version := expectDemo(t, runtime.GOARCH, program); version != published.Version {
		t.Errorf("%s calls itself %s", published, version)
	}
}

func checkout(t *testing.T) string {
	return strings.TrimSpace(output(t, ".", "git", "rev-parse", "--show-toplevel"))
}
