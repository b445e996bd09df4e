package knownbug

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

// spy stands in for a test, so that its failing fails nothing.
type spy struct {
	testing.TB
	failed, skipped bool
}

func (s *spy) Error(...any)          { s.failed = true }
func (s *spy) Errorf(string, ...any) { s.failed = true }
func (s *spy) FailNow()              { s.failed = true; runtime.Goexit() }
func (s *spy) SkipNow()              { s.skipped = true; runtime.Goexit() }
func (s *spy) Name() string          { return "TestRepair" }

func TestOnlyTheBugsOwnSymptomIsLetPass(t *testing.T) {
	const showed, hid = "bug 3 failed as expected: TestRepair\n", "bug 3 did not show this time: TestRepair\n"
	for name, c := range map[string]struct {
		test            func(testing.TB)
		failed, skipped bool
		listed          string
	}{
		"the symptom":         {func(t testing.TB) { t.Errorf("late by %d s", 5) }, false, false, showed},
		"the symptom, fatal":  {func(t testing.TB) { t.Fatalf("late by %d s", 5); t.Error("lost") }, false, true, showed},
		"another failure":     {func(t testing.TB) { t.Error("lost") }, true, false, hid},
		"another one, fatal":  {func(t testing.TB) { t.Fatal("lost"); t.Error("late") }, true, false, hid},
		"both":                {func(t testing.TB) { t.Error("late"); t.Error("lost") }, true, false, showed},
		"no failure this run": {func(testing.TB) {}, false, false, hid},
	} {
		list := filepath.Join(t.TempDir(), "list")
		t.Setenv("CAIRN_KNOWN_BUGS", list)
		var s spy
		t.Run(name, func(t *testing.T) {
			s.TB = t
			ended := make(chan struct{})
			go func() {
				defer close(ended)
				c.test(Expect(&s, 3, "^late"))
			}()
			<-ended
		})
		if listed, err := os.ReadFile(list); s.failed != c.failed || s.skipped != c.skipped || string(listed) != c.listed {
			t.Errorf("%s: failed %v, skipped %v, and listed %q (%v)", name, s.failed, s.skipped, listed, err)
		}
	}
}

func TestAMarkThatAlwaysHoldsFailsOnceItsBugHasGone(t *testing.T) {
	t.Setenv("CAIRN_KNOWN_BUGS", "")
	for _, shows := range []bool{true, false} {
		var s spy
		t.Run("", func(t *testing.T) {
			s.TB = t
			if judge := Always(&s, 3, "^late"); shows {
				judge.Error("late")
			}
		})
		if s.failed == shows {
			t.Errorf("the bug showed: %v, and the test failed: %v", shows, s.failed)
		}
	}
}
