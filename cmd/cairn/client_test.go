package main

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"image"
	"image/png"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/cairn/internal/testing/crewtest"
	"example.com/cairn/internal/testing/longtest"
)

func TestMain(m *testing.M) { testscript.Main(m, map[string]func(){"cairn": main}) }

// TestClientCommands plays each script against devices of its own.
func TestClientCommands(t *testing.T) { playScripts(t, "testdata/client") }

func playScripts(t *testing.T, folder string) {
	testscript.Run(t, testscript.Params{
		Dir: folder,
		Condition: func(name string) (bool, error) {
			if name != "slow" {
				return false, fmt.Errorf("no such condition: %s", name)
			}
			return longtest.SlowWanted(), nil
		},
		Setup: func(env *testscript.Env) error {
			crew := &scriptCrew{crewtest.New(), map[string]*crewtest.Device{}}
			env.Defer(crew.Close)
			env.Values["crew"] = crew
			env.Setenv("XDG_STATE_HOME", env.WorkDir+"/state")
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"device": scriptDevice, "exits": scriptExits, "until": scriptUntil, "fill": scriptFill, "capture": scriptCapture, "noise": scriptNoise,
			"another-incident": scriptAnotherIncident, "no-warning": scriptNoWarning,
		},
	})
}

type scriptCrew struct {
	*crewtest.Crew
	devices map[string]*crewtest.Device
}

// scriptDevice is "device NAME add|move|leaves-while-sending ISLAND", "device NAME token TOKEN", "device NAME learns OWNER ITEM" and "device NAME meets|stop|start".
// Adding sets $NAME to its URL, and $NAME_id and $NAME_data to its files.
func scriptDevice(ts *testscript.TestScript, _ bool, args []string) {
	crew, name := ts.Value("crew").(*scriptCrew), args[0]
	d := crew.devices[name]
	switch args[1] {
	case "add":
		d = crew.Add(name, scriptNumber(ts, args[2]))
		crew.devices[name] = d
		ts.Setenv(name, d.URL)
		ts.Setenv(name+"_id", d.IdentityFile)
		ts.Setenv(name+"_data", d.DataDir)
	case "move":
		d.MoveTo(scriptNumber(ts, args[2]))
	case "leaves-while-sending":
		d.MoveWhileSending(scriptNumber(ts, args[2]))
	case "stands":
		d.StandAt(0, float64(scriptNumber(ts, args[2])))
	case "token":
		d.Access.Token = args[2]
	case "learns":
		d.Learn(args[2], args[3], 1, 100)
	case "meets":
		crewtest.AwaitNeighbour(d)
	case "stop":
		d.Stop()
	case "start":
		d.Start()
	default:
		ts.Fatalf("no such verb: %s", args[1])
	}
}

// scriptAnotherIncident makes the devices that are added from now on those of a new incident.
func scriptAnotherIncident(ts *testscript.TestScript, _ bool, _ []string) {
	crew := crewtest.New()
	ts.Defer(crew.Close)
	ts.Value("crew").(*scriptCrew).Crew = crew
}

// scriptExits is "exits CODE COMMAND...".
func scriptExits(ts *testscript.TestScript, _ bool, args []string) {
	err := ts.Exec(args[1], args[2:]...)
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != scriptNumber(ts, args[0]) {
		ts.Fatalf("ended in %v, not exit code %s", err, args[0])
	}
}

// scriptUntil is "until PATTERN COMMAND...", which repeats the command until its output matches.
func scriptUntil(ts *testscript.TestScript, _ bool, args []string) {
	const patience = 2 * time.Minute // only keeps a broken test from hanging
	for began := time.Now(); time.Since(began) < patience; time.Sleep(100 * time.Millisecond) {
		if ts.Check(ts.Exec(args[1], args[2:]...)); regexp.MustCompile(args[0]).MatchString(ts.ReadFile("stdout")) {
			return
		}
	}
	ts.Fatalf("never printed %s", args[0])
}

// scriptNoWarning wants nothing on stderr but the progress that a save shows on a slow machine.
func scriptNoWarning(ts *testscript.TestScript, _ bool, _ []string) {
	if said := regexp.MustCompile(`(?m)^Saving \S+ \(\d+ s\)\n`).ReplaceAllString(ts.ReadFile("stderr"), ""); said != "" {
		ts.Fatalf("it says %q", said)
	}
}

// scriptFill is "fill FILE BYTES", with every byte value in turn.
func scriptFill(ts *testscript.TestScript, _ bool, args []string) {
	content := make([]byte, scriptNumber(ts, args[1]))
	for i := range content {
		content[i] = byte(i)
	}
	ts.Check(os.WriteFile(ts.MkAbs(args[0]), content, 0o600))
}

// scriptNoise is "noise FILE BYTES", which no delta or compression shortens.
func scriptNoise(ts *testscript.TestScript, _ bool, args []string) {
	content := make([]byte, scriptNumber(ts, args[1]))
	if rand.Read(content); strings.HasSuffix(args[0], ".png") {
		const width = 500
		var photo bytes.Buffer
		ts.Check(png.Encode(&photo, &image.Gray{Pix: content, Stride: width, Rect: image.Rect(0, 0, width, len(content)/width)}))
		content = photo.Bytes()
	}
	ts.Check(os.WriteFile(ts.MkAbs(args[0]), content, 0o600))
}

// scriptCapture is "capture VARIABLE stdout|stderr", which takes the last word printed.
func scriptCapture(ts *testscript.TestScript, _ bool, args []string) {
	words := strings.Fields(ts.ReadFile(args[1]))
	ts.Setenv(args[0], words[len(words)-1])
}

func scriptNumber(ts *testscript.TestScript, text string) int {
	n, err := strconv.Atoi(text)
	ts.Check(err)
	return n
}

func TestTextCannotSteerATerminal(t *testing.T) {
	for given, want := range map[string]string{
		"Straße\t7\nمی\u200cرود":    "Straße\t7\nمی\u200cرود",
		"\x1b]0;title\a\rover":      `\u001b]0;title\u0007\u000dover`,
		"\u009b2J\x7f":              `\u009b2J\u007f`,
		"safe\u202etxt.exe\u2028":   `safe\u202etxt.exe\u2028`,
		"not UTF-8, \x9b2J in 8bit": "not UTF-8, \ufffd2J in 8bit",
	} {
		var got strings.Builder
		if fmt.Fprint(textWriter{&got}, given); got.String() != want {
			t.Errorf("%q came out as %q", given, &got)
		}
	}
}
