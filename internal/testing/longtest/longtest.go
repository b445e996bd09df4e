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

// SlowWanted reports whether the slow tests are to run. They belong to the long suites, but
// are small enough to be played on more seeds and under the race detector, with CAIRN_SLOW=1.
func SlowWanted() bool { return Wanted() || os.Getenv("CAIRN_SLOW") == "1" }

// Slow skips a test unless they are.
func Slow(t testing.TB) {
	t.Helper()
	if !SlowWanted() {
		t.Skip("is slow; set CAIRN_SLOW=1")
	}
}
