package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
)

func printedBy(t *testing.T, command *cobra.Command, args ...string) (string, error) {
	t.Helper()
	var out bytes.Buffer
	command.SetArgs(args)
	command.SetOut(&out)
	command.SetErr(io.Discard)
	err := command.ExecuteContext(t.Context())
	return out.String(), err
}

func TestFromTraceFilesToAScenario(t *testing.T) {
	t.Chdir(t.TempDir())
	for name, line := range map[string]string{"a.movements": "0 0 0 60 120 0", "b.movements": "0 5 -0.0001"} {
		if err := os.WriteFile(name, []byte(line), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	args := []string{"drill", "--trace", "a.movements", "b.movements", "--out", "out", "--json"}
	printed, err := printedBy(t, labScenarioCommand(), args...)
	var summary struct {
		Name             string
		Devices, Seconds int
		Assumptions      []string
	}
	if err = errors.Join(err, json.Unmarshal([]byte(printed), &summary)); err != nil {
		t.Fatal(err)
	}
	if summary.Name != "drill" || summary.Devices != 2 || summary.Seconds != 60 || len(summary.Assumptions) == 0 {
		t.Errorf("printed %s", printed)
	}

	printed, err = printedBy(t, labTraceCommand(), filepath.Join("out", "mobility.movements"), "--at", "15")
	if want := "device,x,y\n0,30.000,0.000\n1,5.000,0.000\n"; err != nil || printed != want {
		t.Errorf("printed %q, %v; want %q", printed, err, want)
	}

	_, err = printedBy(t, labScenarioCommand(), args...)
	if exit, _ := errors.AsType[exitError](err); exit.code != exitUsage {
		t.Errorf("writing over a scenario: %v", err)
	}
}
