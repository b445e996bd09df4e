package blackbox

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

// earlierCommit is the build with which this one must share the air: the last release. Move it only once a release has been made.
const earlierCommit = "68afbae6aef296defcd7c34afbfa636788994238"

func TestMixedReleases(t *testing.T) {
	if os.Getenv("CAIRN_LONG") != "1" {
		t.Skip("takes 3 minutes; set CAIRN_LONG=1")
	}
	t.Parallel()
	c := prepared(t, Config{Binary: *binary, Folder: below(*out, "mixed"), Crews: 2, Seed: 4, Load: 70 * time.Second, BudgetBytes: 10_000_000})
	// The earlier build plays the lab, since that prepares the data folders, and only a later build opens both kinds.
	c.Binary, c.Mixed = buildOf(t, earlierCommit), c.Binary
	if was, is := frameFormat(t, c.Binary), frameFormat(t, c.Mixed); was != is {
		t.Fatalf("the frames' format has moved from %d to %d, so the two releases would share nothing: add further fields instead", was, is)
	}
	judge(t, record(t, c), []string{"still-serving"})
}

// buildOf builds a commit of this repository.
func buildOf(t *testing.T, commit string) (binary string) {
	source := t.TempDir()
	binary = filepath.Join(source, "cairn")
	unpack := exec.Command("tar", "-x", "-C", source)
	unpack.Stdin = bytes.NewReader(output(t, exec.Command("git", "-C", "..", "archive", commit)))
	output(t, unpack)
	output(t, exec.Command("nice", "go", "build", "-C", source, "-buildvcs=false", "-o", binary, "./cmd/cairn"))
	return binary
}

func frameFormat(t *testing.T, binary string) int {
	var version struct {
		FrameFormat int `json:"frame_format"`
	}
	if err := json.Unmarshal(output(t, exec.Command(binary, "version", "--json")), &version); err != nil || version.FrameFormat == 0 {
		t.Fatalf("%s names no format of frames: %v", binary, err)
	}
	return version.FrameFormat
}

func output(t *testing.T, command *exec.Cmd) []byte {
	var said bytes.Buffer
	command.Stderr = &said
	result, err := command.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, &said)
	}
	return result
}
