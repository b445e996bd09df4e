// Package longtest tells tests whether the long suites have been asked for, with CAIRN_LONG=1.
package longtest

import (
	"os"
	"testing"
)

// Wanted reports whether the long suites are to run.
func Wanted() bool { return os.Getenv("CAIRN_LONG") == "1" }

// Only skips a test unless they are. why says what keeps it out of the quick suite.
func Only(t testing.TB, why string) {
	t.Helper()
	if !Wanted() {
		t.Skipf("%s; set CAIRN_LONG=1", why)
	}
}
