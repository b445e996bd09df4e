package simtest

import (
	"fmt"
	"strings"
	"testing"
)

// listener keeps the checker's verdict in place of failing.
type listener struct {
	testing.TB
	verdict *string
}

func (l listener) Fatal(args ...any) { *l.verdict = fmt.Sprint(args...) }

func (l listener) Fatalf(format string, args ...any) { l.Fatal(fmt.Sprintf(format, args...)) }

const broken, why = "whole/never-written", "the write is kept from the checker"

func verdictOnAHiddenWrite(t *testing.T, name string, allow func(Script)) (verdict string) {
	t.Run(name, func(t *testing.T) {
		s := Begin(listener{t, &verdict}, Row(2, Together, 3000))
		allow(s)
		write := s.Edit(0, 0)
		write.Unrecorded = true
		s.Await(write)
	})
	return verdict
}

func TestAClosedScriptIsHeldToEveryRuleThatItHasNotNamed(t *testing.T) {
	for name, c := range map[string]struct {
		rule    string
		devices []int
		fails   bool
	}{
		"none":                     {fails: true},
		"another rule":             {"whole/wrong-age", nil, true},
		"the rule on one device":   {broken, []int{0}, true},
		"the rule on both devices": {broken, []int{0, 1}, false},
		"the rule anywhere":        {broken, nil, false},
	} {
		verdict := verdictOnAHiddenWrite(t, name, func(s Script) {
			if c.rule != "" {
				s.MayBreak(c.rule, why, c.devices...)
			}
		})
		if c.fails && !strings.Contains(verdict, broken) || !c.fails && verdict != "" {
			t.Errorf("having named %s, the script gets the verdict %q", name, verdict)
		}
	}
}

func TestAScriptIsHeldToTheCountOfARuleThatItHasNamed(t *testing.T) {
	const times = 2
	for name, c := range map[string]struct {
		bound func(*Breach, int)
		times int
		fails bool
	}{
		"exactly as often":   {(*Breach).Exactly, times, false},
		"exactly once less":  {(*Breach).Exactly, times - 1, true},
		"exactly once more":  {(*Breach).Exactly, times + 1, true},
		"at most once less":  {(*Breach).AtMost, times - 1, true},
		"at most once more":  {(*Breach).AtMost, times + 1, false},
		"at least once less": {(*Breach).AtLeast, times - 1, false},
		"at least once more": {(*Breach).AtLeast, times + 1, true},
	} {
		verdict := verdictOnAHiddenWrite(t, name, func(s Script) { c.bound(s.MayBreak(broken, why), c.times) })
		if c.fails && !strings.Contains(verdict, broken) || !c.fails && verdict != "" {
			t.Errorf("having allowed it %s, the script gets the verdict %q", name, verdict)
		}
	}
}
