// Package knownbug marks the test of an open bug as expected to fail.
//
// The test runs unchanged and asserts the right result. Only the bug's own symptom is let pass. Each marked test
// adds a line to the file that CAIRN_KNOWN_BUGS names, since go test hides what a passing package prints.
package knownbug

import (
	"fmt"
	"os"
	"regexp"
	"sync/atomic"
	"testing"
)

// Expect returns a stand-in for t. Failures reported through it that match the regular expression are the bug's,
// and a fatal one ends it as skipped. Any other fails it. A test that passes is only listed, since many bugs are races.
func Expect(t testing.TB, bug int, symptom string) testing.TB {
	return mark(t, bug, symptom)
}

// Always is Expect for a test that shows its bug on every run and seed. It fails once the bug does not show, so that the mark
// cannot outlast the fix and then hide the bug's return.
func Always(t testing.TB, bug int, symptom string) testing.TB {
	m := mark(t, bug, symptom)
	t.Cleanup(func() {
		if !m.showed.Load() && !t.Failed() && !t.Skipped() {
			t.Errorf("bug %d no longer shows; remove its mark", bug)
		}
	})
	return m
}

func mark(t testing.TB, bug int, symptom string) *marked {
	m := &marked{TB: t, bug: bug, symptom: regexp.MustCompile(symptom)}
	t.Cleanup(m.list)
	return m
}

type marked struct {
	testing.TB
	bug     int
	symptom *regexp.Regexp
	showed  atomic.Bool
}

func (m *marked) Error(args ...any) { m.Helper(); m.report(fmt.Sprint(args...)) }
func (m *marked) Errorf(format string, args ...any) {
	m.Helper()
	m.Error(fmt.Sprintf(format, args...))
}
func (m *marked) Fatalf(format string, args ...any) {
	m.Helper()
	m.Fatal(fmt.Sprintf(format, args...))
}

func (m *marked) Fatal(args ...any) {
	m.Helper()
	if m.report(fmt.Sprint(args...)) {
		m.SkipNow()
	}
	m.FailNow()
}

func (m *marked) report(failure string) (expected bool) {
	m.Helper()
	if !m.symptom.MatchString(failure) {
		m.TB.Error(failure)
		return false
	}
	m.showed.Store(true)
	m.Logf("expected of bug %d: %s", m.bug, failure)
	return true
}

func (m *marked) list() {
	outcome := "did not show this time"
	if m.showed.Load() {
		outcome = "failed as expected"
	}
	line := fmt.Sprintf("bug %d %s: %s\n", m.bug, outcome, m.Name())
	m.Log(line)
	if path := os.Getenv("CAIRN_KNOWN_BUGS"); path != "" {
		if err := appendTo(path, line); err != nil {
			m.TB.Error(err)
		}
	}
}

func appendTo(path, line string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.WriteString(line)
	return err
}
