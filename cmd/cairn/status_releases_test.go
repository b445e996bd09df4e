package main

import (
	"strings"
	"testing"

	"example.com/cairn/client"
)

func TestStatusNamesTheDevicesToUpgrade(t *testing.T) {
	var status client.Status
	status.Releases.Own, status.Releases.Latest, status.Releases.Behind = 6, 7, []string{"ada", "ben"}
	var out strings.Builder
	if printDevice(&out, status); !strings.Contains(out.String(), "release\t6\nupgrade\t2 devices behind release 7: ada, ben\n") {
		t.Errorf("it prints:\n%s", &out)
	}
}
